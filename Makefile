PYTHON ?= python3
SCENARIO ?= ruvela
BIN := .venv/bin
SOURCES := $(shell find src -name '*.py')

.PHONY: run test lint

run: .venv/run.stamp .venv/kernels.stamp
	$(BIN)/cellvpp simulate "$(SCENARIO)"

test: lint .venv/kernels.stamp
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -rfEs --numprocesses auto --maxprocesses 8 --dist worksteal

lint: .venv/dev.stamp
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/run.stamp: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --editable .
	touch $@

.venv/dev.stamp: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --editable '.[dev]'
	touch $@ .venv/run.stamp

# Numba keeps a cached kernel when a function or constant that it uses changes in another file.
.venv/kernels.stamp: $(SOURCES) | $(BIN)/pip
	find src -name '*.nb[ci]' -delete -o -name 'kernels-*.stamp' -delete
	touch $@
