JOBS ?= $(shell nproc)
BIN := build/release/bin
CTEST := ctest --test-dir build/release -j $(JOBS) --output-on-failure

.PHONY: all clients package packages test-packages demo test run-tests run-idle-lint known-issues lint format clean

all: packages
	cmake --preset release
	cmake --build build/release -j $(JOBS)

packages:
	scripts/install-packages scripts/packages.txt

test-packages: packages
	scripts/install-packages scripts/test-packages.txt
	command -v npm >/dev/null || echo npm | scripts/install-packages -

# Builds the TypeScript and Java clients, and installs the tools that the clients' tests and lints need.
clients: test-packages
	$(MAKE) scripts/ruff/node_modules clients/typescript/node_modules web/node_modules
	npm --prefix clients/typescript run --silent generate
	npm --prefix clients/typescript run --silent build
	clients/java/compile

%/node_modules: %/package-lock.json
	npm --prefix $* ci --no-audit --no-fund
	touch $@

demo: all
	$(BIN)/twinstore-lab demo

# The lab clusters of the tests mostly wait, so the lints run beside them, on the CPU time that they leave.
test: test-packages
	$(MAKE) -j 4 all clients build/seaweedfs
	$(MAKE) -j 2 --keep-going run-tests run-idle-lint; status=$$?; cat build/lint.log; exit $$status

run-tests:
	$(CTEST)

run-idle-lint:
	chrt --idle 0 sh -c 'scripts/lint && scripts/lint-clients' >build/lint.log 2>&1

# Without SeaweedFS, the test of backups to S3 is skipped.
build/seaweedfs:
	if command -v micromamba >/dev/null; then micromamba create -q -y -p $(CURDIR)/$@ -c conda-forge seaweedfs; fi

# Reproduces the open bugs.
known-issues: all clients
	$(CTEST) -C known-issues -R '^known_issue[.]'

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
