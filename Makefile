JOBS ?= $(shell nproc)
BIN := build/release/bin

.PHONY: all clients package packages demo test unit-test known-issues lint format clean

all: packages
	cmake --preset release
	cmake --build build/release -j $(JOBS)

packages:
	scripts/install-packages scripts/packages.txt

# Builds the TypeScript client, and installs the tools that the clients' tests and lints need.
clients: packages
	scripts/install-packages scripts/test-packages.txt
	command -v npm >/dev/null || echo npm | scripts/install-packages -
	$(MAKE) scripts/ruff/node_modules clients/typescript/node_modules web/node_modules
	npm --prefix clients/typescript run --silent generate
	npm --prefix clients/typescript run --silent build

%/node_modules: %/package-lock.json
	npm --prefix $* ci --no-audit --no-fund
	touch $@

demo: all
	$(BIN)/twinstore-lab demo

test: lint unit-test

# Without SeaweedFS, the test of backups to S3 is skipped.
build/seaweedfs:
	if command -v micromamba >/dev/null; then micromamba create -q -y -p $(CURDIR)/$@ -c conda-forge seaweedfs; fi

unit-test: all clients build/seaweedfs
	ctest --test-dir build/release -j $(JOBS) --output-on-failure

# Reproduces the open bugs.
known-issues: all clients
	ctest --test-dir build/release -j $(JOBS) --output-on-failure -C known-issues -R '^known_issue[.]'

lint: all clients
	scripts/lint
	scripts/lint-clients

format: clients
	scripts/lint --fix-format
	scripts/lint-clients --fix-format

package: all
	cpack --config build/release/CPackConfig.cmake -B build/package

clean:
	rm -rf build
