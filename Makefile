PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
# An editable install compiles the C extensions, so a change to one of these repeats it.
BUILD_INPUTS := pyproject.toml setup.py $(shell find src -name '*.[ch]')

.PHONY: install demo test sanitize lint format wheel clean

install: $(VENV)/.installed

demo: $(VENV)/.installed
	@exec $(BIN)/stickystats demo $(ARGS)

test: lint
	$(BIN)/pytest --numprocesses auto --maxprocesses 24 --dist loadfile --no-loadscope-reorder $(ARGS)

lint: $(VENV)/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: $(VENV)/.installed-dev
	$(BIN)/ruff check --fix-only .
	$(BIN)/ruff format .

wheel: | $(BIN)/pip
	$(BIN)/pip wheel --quiet --no-deps --wheel-dir dist .

clean:
	rm -rf build dist $(VENV)/.installed $(VENV)/.installed-dev
	find src -name '*.so' -delete

$(BIN)/pip:
	$(PYTHON) -m venv $(VENV)

$(VENV)/.installed: $(BUILD_INPUTS) | $(BIN)/pip
	@echo "Installing stickystats into $(VENV)"
	@$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	@touch $@

$(VENV)/.installed-dev: $(BUILD_INPUTS) | $(BIN)/pip
	@echo "Installing stickystats and its development tools into $(VENV)"
	@$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	@touch $@ $(VENV)/.installed

# Runs the native code's tests with AddressSanitizer and UndefinedBehaviorSanitizer (needs GCC).
SANITIZE := -fsanitize=address,undefined -fno-sanitize-recover=all
sanitize: $(VENV)/.installed-dev
	rm -rf build/sanitize
	CC=gcc CFLAGS="-g $(SANITIZE)" $(BIN)/python setup.py --quiet build --build-base build/sanitize \
		--build-lib build/sanitize/lib
	PYTHONPATH=build/sanitize/lib PYTHONMALLOC=malloc ASAN_OPTIONS=detect_leaks=0 \
		LD_PRELOAD="$$(gcc -print-file-name=libasan.so) $$(gcc -print-file-name=libstdc++.so)" \
		$(BIN)/pytest tests/store/test_scan.py tests/store/test_snapshot.py tests/protocol \
		tests/store/events \
		tests/store/test_splitting.py tests/privacy/test_noise.py tests/runtime/test_host.py $(ARGS)
