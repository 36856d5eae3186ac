import pytest
import torch

from splittune.codec.torch_products import select_torch_products
from splittune.config.model import ComputeSettings


@pytest.mark.parametrize(
    ("cpu_name", "has_amx", "precision", "expected_dtype"),
    [
        ("Intel Xeon", False, "auto", torch.float32),
        ("Intel Xeon", False, "bfloat16", torch.bfloat16),
        ("Intel Xeon", True, "auto", torch.bfloat16),
        ("AMD EPYC", False, "auto", torch.bfloat16),
    ],
)
def test_bfloat16_is_used_where_it_is_faster_or_requested(
    monkeypatch, cpu_name, has_amx, precision, expected_dtype
):
    capabilities = {"cpu_name": cpu_name, "avx512_bf16": True, "amx_bf16": has_amx}
    monkeypatch.setattr(torch.cpu, "get_capabilities", lambda: capabilities)
    for name in ("ONEDNN_MAX_CPU_ISA", "DNNL_MAX_CPU_ISA"):
        monkeypatch.delenv(name, raising=False)
    assert select_torch_products(ComputeSettings(precision=precision)).backend.matrix_dtype == expected_dtype
