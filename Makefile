PYTHON ?= python3
SCENARIO ?= ruvela
BIN := .venv/bin

.PHONY: run test lint

# Two cores skip about 3% of the physics steps. Above 1%, the verdict still claims no safety.
run: .venv/run.stamp
	$(BIN)/cellvpp simulate "$(SCENARIO)" --max-skipped-fraction 0.1

test: lint
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -rfEs --numprocesses auto --maxprocesses 12 --dist worksteal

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
