import os
import subprocess
import sys

from tests.tiny_models import create_tiny_model

PROGRAM = """
import sys, torch
from splittune.config.model import ComputeSettings, ModelSettings
from splittune.model.backend import has_native_int8, select_shard_precision
from splittune.model.batch import build_token_batch
from splittune.model.parts import ShardModel
from splittune.model.spec import inspect_model

spec = inspect_model(ModelSettings(name=sys.argv[1]))
layout = build_token_batch([range(20)]).layout
shard = ShardModel(spec, select_shard_precision(ComputeSettings()))
adapters = torch.zeros(spec.shard_layout.value_count)
output = shard.compute_output(torch.randn(layout.row_count, spec.hidden_size), layout, adapters)
assert output.isfinite().all()
assert not has_native_int8()
"""


def test_shard_respects_the_instruction_set_limit_of_onednn(tmp_path):
    arguments = [sys.executable, "-c", PROGRAM, create_tiny_model("llama", tmp_path)]
    subprocess.run(arguments, env=os.environ | {"ONEDNN_MAX_CPU_ISA": "AVX2"}, check=True)
