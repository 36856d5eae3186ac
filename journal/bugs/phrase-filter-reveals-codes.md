# The phrase filter and its key revealed a code that was used in several sentences

- **Found by** an independent tester (a model).
- **Symptom:** After the run had closed, a 4-digit code ranked first of 9,000 on 2 of 10 phones with three such sentences, and on 10 of 10 with ten.
- **Cause:** Each word before the code and each token after it added an entry that depends on the code, with 3 bits of evidence each.
- **Fix:** A number's context holds only its own tokens, and other contexts hold a placeholder for each token of a number. The new contexts are functions of the old ones, so every repetition that was found is still found.
- **Test:** `test_entries_that_depend_on_a_code_do_not_grow_with_its_sentences`.
- **Cost:** In a later run, a number that the phone has used counts as a repetition in any sentence. The effect on perplexity was not measured.
- **Open:** Each token of a code is still up to 3 bits of evidence. Names and passwords still add up, and a beam search with pythia-160m recovered 2 of 20 messages from their first four tokens. `test_filter_and_its_key_do_not_confirm_a_guess` is expected to fail.
