JOBS ?= $(shell nproc)
BIN := build/release/bin

.PHONY: all package packages demo test unit-test lint format clean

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

package: all
	cpack --config build/release/CPackConfig.cmake -B build/package

clean:
	rm -rf build
