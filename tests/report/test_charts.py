import os
import subprocess
import sys

import pytest

PROGRAM = """
from splittune.report.charts import render_chart
render_chart(lambda axes: axes.set_title("a_b %"), 2, 2)
import matplotlib
print(matplotlib.get_backend(auto_select=False))
"""


@pytest.mark.parametrize(("backend", "expected"), [("no_such_backend", "None"), ("pdf", "pdf")])
def test_charts_ignore_the_users_matplotlib_configuration(tmp_path, backend, expected):
    (tmp_path / "matplotlibrc").write_text("text.usetex: True\n")
    environment = os.environ | {"MPLBACKEND": backend, "MATPLOTLIBRC": str(tmp_path)}
    assert (
        subprocess.check_output([sys.executable, "-c", PROGRAM], env=environment, text=True).strip()
        == expected
    )
