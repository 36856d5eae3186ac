# Proxies, the phone distribution, Arm, and programs written for 0.1.0

## One public address
References are on one shard, so a proxy cannot balance requests. Routing by TLS server name needed no change but an optional port,
and the proxy sees no tensor. Routing by path suits proxies that must decrypt.

A shard ended an attempt when the connection of its last request closed. nginx 1.22 by default closes that connection after every reply,
and with `keepalive` whenever its pool is full. A shard whose URL has a path therefore counts only a close that precedes its reply.
The cost is that a dead phone holds its slot until the turn timeout. The tests run nginx in both modes.

## The phone's install
| Option | Verdict |
| --- | --- |
| A small base, and an extra for servers | `pip install .` would no longer run the main job, for every existing user |
| `pip install --no-deps` and a requirements file | An app cannot declare it as a dependency, and `pip check` fails |
| A second distribution of the same package (chosen) | No upgrade step. The two must not share an environment. |

The gain is smaller than expected: 1.82 to 1.29 GB with PyTorch's CPU build. PyTorch takes 791 MB, the sympy and networkx that it
requires 104 MB, and numba with LLVM 218 MB. Avoiding the CUDA build matters far more. `tokenizers` requires the Hub client, so it is
installed; the check removes it to show that a phone does not need it. `ProgressObserver`, which `train_phone` takes, imported SQLAlchemy
through its module, and had to move.

The check builds three environments, and shares their dependencies through hard links, so that PyTorch is unpacked once.

## Arm
Under QEMU 7.2, importing the codec crashed in `torch.cpu.get_capabilities`. The first guess was to avoid that call on Arm;
`get_cpu_capability` then crashed in the same way. The emulator shows the host's x86 `/proc/cpuinfo`. With an Arm version of that file in
the emulator's root, the source needed no change. PyPI's aarch64 build of PyTorch 2.13 requires CUDA libraries; that of 2.10 does not.

## Programs written for 0.1.0
The shell blocks of its deployment and operations pages ran unchanged, apart from the install and Prometheus lines. So did its
simulation snippet, its reader's 60 tests, and a file with every default setting. Every setting, summary field, refusal code, alert and
documented metric still exists. `audit-privacy` had lost `--device`, which was restored.

0.1.0 ignored `messages` after the first call, so a program could pass `[]`. Now the argument is the phone's current text.

| Meaning of `[]` | Fault |
| --- | --- |
| Keep the text | When a user clears their history, the phone continues to train on it |
| Always refuse, and add a flag that erases | The same text stays on disk, in every app that never tested an empty history |
| Erase | An unchanged old program loses the phone's copy of its text, and the remaining epochs |

Deleted text that stays is worse than lost epochs, so `[]` erases, logs a warning, and is counted in the result. The one case in which the
caller is probably an old program is refused instead: a state directory that 0.1.0 wrote last. That is where an upgrade would have erased
a whole fleet's text at once. An unchanged old program on a new phone still erases, with the warning.

## What has been run

| Files | Check |
| --- | --- |
| The `sh` blocks of deployment.md and of operations.md | Run as written, on one machine |
| `deploy/proxy/` | `tests/deploy/test_proxies.py`, with HAProxy 2.6 and nginx 1.22 on loopback addresses: download, training and the loss of a shard |
| The wheel, a git URL and `deploy/phone/` | `make test-wheel`: as an unprivileged user without a home, who cannot write to the install. It takes PyTorch from pip's configured sources, not from the URL above. |
| Arm | `.ci/check-arm`: under QEMU's Cortex-A76, the golden frames, and a phone that downloads distilgpt2's package and trains against an x86-64 shard. **Not run on Arm hardware, and no server has run on Arm.** |
| `deploy/systemd/` | `systemd-analyze verify`, and each `ExecStart` line as an unprivileged user, with other directories. **Not started by systemd**, so the installation commands above and the sandbox options are untested. |
| `deploy/monitoring/prometheus.yml`, `alerts.yml` | `promtool check`, and Prometheus 2.42 scraping the rehearsal |
| `deploy/monitoring/grafana-dashboard.json` | Each query on that Prometheus. **Not opened in Grafana.** |
