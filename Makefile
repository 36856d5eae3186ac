PYTHON ?= python3
# PyPI's torch has 4 GB of GPU libraries. https://download.pytorch.org/whl/cpu has the build without them.
TORCH_INDEX_URL ?=
BIN := .venv/bin
PYTEST := OMP_NUM_THREADS=1 $(BIN)/pytest --numprocesses auto --maxprocesses 20 --dist worksteal -rfEs

.PHONY: install demo test test-replicated-store test-wheel lint docs

install: .venv/installed

.venv/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
ifneq ($(TORCH_INDEX_URL),)
	$(BIN)/pip install --quiet --constraint constraints.txt --no-deps --index-url $(TORCH_INDEX_URL) torch
endif
	$(BIN)/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	touch $@

demo: install
	$(BIN)/splittune simulate

test: install
	$(PYTEST) -m 'not replicated_store'

test-replicated-store: install
	PATH="$(CURDIR)/$(BIN):$$PATH" $(PYTEST) --maxprocesses 12 -m replicated_store

test-wheel: install
	bash .ci/check-wheel

docs: install
	$(BIN)/python scripts/generate_settings_reference.py

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
