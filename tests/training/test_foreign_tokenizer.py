import json
import shutil

import pytest

from splittune.config.model import ModelSettings
from splittune.errors import ModelError
from splittune.model.spec import inspect_model


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="no file relates token IDs to the weights"
)
def test_other_tokenizer_of_equal_size_is_refused(pretrained_model, tmp_path):
    path = shutil.copytree(pretrained_model, tmp_path / "model") / "tokenizer.json"
    content = json.loads(path.read_text())
    vocabulary = content["model"]["vocab"]
    content["model"]["vocab"] = {
        token: index and len(vocabulary) - index for token, index in vocabulary.items()
    }
    path.write_text(json.dumps(content))
    with pytest.raises(ModelError):
        inspect_model(ModelSettings(name=str(path.parent)))
