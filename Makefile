.PHONY: test test-rust test-python test-install test-operations test-known-issues test-large \
	test-soak test-minio fuzz bench-interfaces lint lint-rust lint-python lint-guards lint-project \
	test-doc test-typescript executable release-executable python-client update-openapi

VENV := target/python-venv
PYTEST := $(VENV)/bin/pytest -rfEX --durations 10
# A Python test waits for two thirds of its time, and its cluster takes about 1 GiB, at most 3.5 GiB.
PYTHON_JOBS ?= $(shell .ci/count-jobs 'cores * 3 / 2 + 2' 3)
KNOWN_ISSUE_JOBS ?= $(shell .ci/count-jobs 'cores / 8 + 6' 4)
# `loadgroup` assigns the tests one by one, in the order that conftest.py gives them.
PARALLEL_PYTEST := $(PYTEST) --dist loadgroup --numprocesses
# Without nextest, Cargo runs the same tests, one binary at a time.
CARGO_TEST := cargo $(if $(shell command -v cargo-nextest),nextest run,test) \
	--workspace --locked --tests --no-fail-fast
# Under `make --jobs`, Cargo would try to share Make's few job slots.
unexport MAKEFLAGS MFLAGS

# Every test that needs only Cargo and Python 3.11 or later.
test: test-rust test-doc test-python

test-rust: executable
	$(CARGO_TEST)

test-doc: executable
	cargo test --workspace --locked --doc --no-fail-fast

# The tests that write several gigabytes to the temporary directory, or run many mutations.
test-large:
	$(CARGO_TEST) -- --ignored large_

# Takes 70 minutes, so CI does not run it.
test-soak:
	cargo test --workspace --locked --release --test integration -- --ignored --nocapture soak_

test-python: executable python-client
	$(PARALLEL_PYTEST) $(PYTHON_JOBS) python/tests --ignore python/tests/operations \
		--ignore python/tests/install --ignore python/tests/known_issues \
		--ignore python/tests/typescript

# Runs the documents' commands, which listen on port 7700.
test-install: release-executable python-client
	$(PYTEST) python/tests/install

# The tests of /ui, the alerts and the deployment files. They need chromium, prometheus, kubectl,
# promtool and docker-compose on PATH.
test-operations: executable python-client
	$(PYTEST) python/tests/operations

# Generates a TypeScript client from docs/openapi.json, and type-checks and runs its example. It
# needs Node.js 20 or later, and npm.
test-typescript: executable python-client examples/typescript/node_modules/.package-lock.json
	npm --prefix examples/typescript run build
	$(PYTEST) python/tests/typescript

examples/typescript/node_modules/.package-lock.json: examples/typescript/package-lock.json
	npm --prefix examples/typescript ci --ignore-scripts

# The tests of open bugs, which are expected to fail. They need Linux, and chromium on PATH.
test-known-issues: executable python-client
	$(PARALLEL_PYTEST) $(KNOWN_ISSUE_JOBS) python/tests/known_issues

# The recall gate on MiniLM embeddings of product titles, which take two core-minutes to compute.
.PHONY: test-embeddings
test-embeddings: executable target/embeddings/minilm_catalog/ordinary.npy
	target/debug/stagedex-recall-gate --embeddings target/embeddings minilm

target/embeddings/minilm_catalog/ordinary.npy: $(wildcard benchmarks/embeddings/*.*)
	python3 -m venv target/embeddings-venv
	target/embeddings-venv/bin/pip install --quiet --requirement benchmarks/embeddings/requirements.txt
	target/embeddings-venv/bin/python -m benchmarks.embeddings target/embeddings minilm_catalog \
		--row-count 60000 --thread-count 4

# The tests against a real MinIO.
MINIO ?= minio
test-minio:
	.ci/with-minio $(MINIO) $(CARGO_TEST) -- --ignored minio

# Runs each target in fuzz/ for FUZZ_SECONDS. It needs `cargo install --locked cargo-fuzz`.
FUZZ_SECONDS ?= 300
FUZZ_TARGETS ?= $(basename $(notdir $(wildcard fuzz/fuzz_targets/*.rs)))
fuzz:
	cp Cargo.lock fuzz/
	for target in $(FUZZ_TARGETS); do \
		cargo fuzz run --sanitizer none --codegen-units 16 $$target -- \
			-max_total_time=$(FUZZ_SECONDS) -timeout=20 || exit; \
	done

bench-interfaces: python-client
	cargo build --release --locked
	PYTHONPATH=python/tests STAGEDEX_TEST_EXECUTABLE=target/release/stagedex \
		$(VENV)/bin/python python/benchmarks/compare_interfaces.py

lint: lint-guards lint-rust lint-python

# The workflow, and the dependencies' licences and sources. It needs actionlint and cargo-deny.
lint-project:
	actionlint
	cargo deny --locked check licenses sources

lint-guards:
	for patch in tests/guards/*.patch; do git apply --check $$patch || exit; done

lint-rust:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

lint-python: $(VENV)/installed
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/ruff check .
	$(VENV)/bin/mypy

update-openapi: executable python-client
	STAGEDEX_TEST_UPDATE_OPENAPI=1 $(PYTEST) python/tests/client/test_openapi.py

.PHONY: update-count-limits
update-count-limits:
	STAGEDEX_TEST_UPDATE_LIMITS=1 cargo test --workspace --locked --test integration count_gate

# Without `--tests`, Cargo would select other features, and compile the dependencies a second time.
executable:
	cargo build --workspace --locked --bins --tests

# The documents' `cargo run` and `cargo install` select the same features, and reuse this build.
release-executable:
	cargo run --release --locked -- --version

# The tests import the installed wheel, not the source directory.
python-client: $(VENV)/client-installed

$(VENV)/client-installed: $(VENV)/installed python/pyproject.toml $(shell find python/src)
	$(VENV)/bin/pip install --quiet --force-reinstall --no-deps ./python
	touch $@

$(VENV)/installed: python/requirements-dev.txt
	python3 -m venv $(VENV)
	$(VENV)/bin/pip install --quiet --requirement $<
	touch $@
