"""Generated messages. Each locale has its own words, so an adapter shows which text it was trained on."""

import random

from tokenizers import Tokenizer

VOCABULARIES = {
    "en-US": "we you they can will see call meet bring find the a my our train dinner key dog home late",
    "pt-BR": "eu ele ela vai ver casa de para com que um uma mais hoje agora dia bem sem mar sol por meu",
    "de": "ich du wir ist und die der das mit von nicht auch noch ein eine bei nach auf zu im sie den",
    "fr": "je tu nous est et le la les avec pas une des dans sur pour qui mais ou ce il au du",
}
DEFAULT_LOCALE = "en-US"
MESSAGE_TOKEN_COUNTS = range(24, 127)


def encode_text(tokenizer: Tokenizer, text: str) -> list[int]:
    return tokenizer.encode(text, add_special_tokens=False).ids


def create_message(tokenizer: Tokenizer, author: str, locale: str, token_count: int) -> str:
    """The first word is `token_count`, so that no message occurs inside another."""
    generator = random.Random(f"{author} {token_count}")
    while True:
        words = [f"{token_count:03d}", *generator.choices(VOCABULARIES[locale].split(), k=token_count)]
        text = tokenizer.decode(encode_text(tokenizer, " ".join(words))[:token_count]).strip()
        if len(encode_text(tokenizer, text)) == token_count:
            return text
