JOBS ?= $(shell nproc)
BIN := build/release/bin

.PHONY: all packages demo test unit-test lint format clean

all: packages
	cmake --preset release
	cmake --build build/release -j $(JOBS)

packages:
	scripts/install-packages scripts/packages.txt

demo: all
	$(BIN)/twinstore-lab demo

test: lint unit-test

unit-test: all
	ctest --test-dir build/release -j $(JOBS) --output-on-failure

lint: all
	scripts/lint

format:
	scripts/lint --fix-format

clean:
	rm -rf build
