# One profile and one set of features for everything, so that RocksDB and DataFusion are built once.
CARGO_FLAGS := --release --workspace --locked

# RUSTFLAGS, if it is set, replaces the flag in .cargo/config.toml, which the simulator needs.
ifneq ($(origin RUSTFLAGS), undefined)
override RUSTFLAGS += --cfg tokio_unstable
export RUSTFLAGS
endif

.PHONY: build dist test check one lint doc-tests weights deny simulate faults differential upheaval front-ends upgrade fuzz demo

## Leaves the binary at target/release/freshet.
build:
	@scripts/install-dependencies build
	cargo build $(CARGO_FLAGS)

## A stripped archive and a Debian package, in target/dist.
dist: build
	@scripts/install-dependencies dist
	target/release/freshet-alignment target/release/freshet
	scripts/dist target/release/freshet target/dist

# $(call run_tests,CARGO'S FLAGS,WHICH PROGRAMS,THE RUNNER'S FLAGS) builds, and then hands the tests to tools/runner.
# Tests turn on more features of some dependencies, so a build of the binaries alone would compile those again.
define run_tests
cargo build $(1) --bins --test e2e $(2)
cargo test $(1) $(2) --no-run --message-format json-render-diagnostics > target/test-programs.json
target/release/freshet-runner run --programs target/test-programs.json $(3)
endef

# Property tests draw the same cases each time. Plain `cargo test` draws new ones.
test check one: export PROPTEST_RNG_SEED ?= 1

## Every test, and the lints beside them. Those behind PostgreSQL run on both front ends, unless they name one.
test:
	@scripts/install-dependencies test
	$(call run_tests,$(CARGO_FLAGS),--tests,--both-front-ends --beside 'make --keep-going lint doc-tests')

## The tests that need only Cargo and PostgreSQL, and any others that this machine can run. It names the rest.
check:
	@scripts/install-dependencies check
	$(call run_tests,$(CARGO_FLAGS),--tests,--both-front-ends --may-leave-out --beside 'make doc-tests')
	@echo "The lints were left out too. \`make test\` installs what is missing, and runs everything."

## The tests whose names contain a word of T, after a quick build: make one T='psql backup'
## IN names other test programs: IN=--lib for the unit tests, IN='--test sim' for the simulator's.
## READ=pgoutput chooses that front end, and --nocapture in T shows what passing tests print.
QUICK_FLAGS := --config .cargo/quick.toml $(CARGO_FLAGS)
IN ?= --test e2e
one:
	$(call run_tests,$(QUICK_FLAGS),$(IN),--times target/one-times.tsv -- $(T))

## Formatting and lints; and `make deny`, once that has installed its tool.
lint:
	cargo fmt --all --check
	shellcheck scripts/application.sh scripts/many-replicas.sh scripts/reports.sh scripts/dist scripts/install-dependencies etc/debian/post* etc/debian/prerm
	shellcheck -x scripts/migration-stalls.sh
	flake8 --max-line-length 120 scripts/reports
	mypy --strict --ignore-missing-imports --cache-dir target/mypy scripts/reports
	cargo clippy --quiet $(CARGO_FLAGS) --all-targets -- -D warnings
	@if cargo deny --version >/dev/null 2>&1; then $(MAKE) deny; else echo "Licences are not checked: see make deny."; fi

# Examples in doc comments are in no test program.
doc-tests:
	cargo test --quiet $(CARGO_FLAGS) --doc

## Has the runner expect of each test what it cost in the last `make test`.
TIMES ?= target/test-times.tsv
weights:
	target/release/freshet-runner weights $(TIMES) > target/weights.tsv
	mv target/weights.tsv tools/runner/weights.tsv

## The checks of the documents and of the tree's layout alone. They build nothing of the product.
.PHONY: documents journal
LAYOUT_FLAGS := --quiet --locked --package freshet-layout --lib --config profile.dev.opt-level=1 --config profile.dev.debug=false
documents:
	cargo test $(LAYOUT_FLAGS)

## Writes the journal's indexes and the known issues anew, from the journal's files. This also ends a merge conflict in them.
journal:
	RECORD=1 cargo test $(LAYOUT_FLAGS) indexes::

## The dependencies' licences, sources and duplicate versions. Installing the tool takes some minutes.
deny:
	@cargo deny --version >/dev/null 2>&1 || cargo install --locked cargo-deny@0.22.3
	cargo deny --workspace --locked check licenses bans sources

## A cluster on this machine, a night of load in about a minute, and a verdict.
demo: build
	@target/release/freshet demo

## Whole clusters under faults, one for each seed: make simulate SEEDS=0..100000, and RECKLESS=1 for more to befall the voters
SEEDS ?= 0..10000
simulate: build
	target/release/freshet-sim --seeds $(SEEDS) $(if $(RECKLESS),--reckless)

## The fault suite of `make test`, for about half a minute a schedule: make faults SCHEDULES=100 SEED=7
SCHEDULES ?= 20
SEED ?= $(shell date +%s)
faults: build
	FAULT_SCHEDULES=$(SCHEDULES) FAULT_SEED=$(SEED) cargo test $(CARGO_FLAGS) --test e2e faults -- --nocapture

## Random migrations and faults behind PostgreSQL, checked from recorded reads: make upheaval MINUTES=60 SEED=7
## With SCHEDULE=histories the source switches over, fails over and is restored instead.
MINUTES ?= 10
upheaval: build
	UPHEAVAL_MINUTES=$(MINUTES) UPHEAVAL_SEED=$(SEED) cargo test $(CARGO_FLAGS) --test e2e upheaval::$(SCHEDULE) -- --nocapture \
		--skip front_ends $(if $(SCHEDULE),,--skip histories)

## Random work and crashes, read through pgoutput and the physical WAL at once: make front-ends MINUTES=60 SEED=2
front-ends: build
	UPHEAVAL_MINUTES=$(MINUTES) UPHEAVAL_SEED=$(SEED) cargo test $(CARGO_FLAGS) --test e2e front_ends -- --nocapture

## Random queries on a PostgreSQL source and its replica, 10,000 for each seed: make differential QUERY_SEEDS=1000..1300
QUERY_SEEDS ?= $(SEED)..$(shell expr $(SEED) + 25)
differential: build
	@scripts/install-dependencies test
	QUERY_SEEDS=$(QUERY_SEEDS) cargo test $(CARGO_FLAGS) --test e2e differential::random -- --nocapture

## Kills nodes of each release with jobs open, and upgrades them. It first builds each release from git, which
## takes as long as any first build, unless you have their binaries: make upgrade OLD_FRESHET=/usr/bin/freshet
RELEASES := 1c593c10 154e4b65 794afb5a d86555c7
OLD_FRESHET ?= $(RELEASES:%=target/releases/%/freshet)
upgrade: build $(OLD_FRESHET)
	@scripts/install-dependencies test
	for old in $(abspath $(OLD_FRESHET)); do OLD_FRESHET=$$old cargo test $(CARGO_FLAGS) --test e2e formats::upgrade || exit; done

target/releases/%/freshet:
	mkdir -p $(@D)/source
	git archive --output $(@D)/source.tar $*
	tar --extract --file $(@D)/source.tar --directory $(@D)/source
	cd $(@D)/source && cargo build $(CARGO_FLAGS) --target-dir target
	mv $(@D)/source/target/release/freshet $@
	rm -r $(@D)/source $(@D)/source.tar

## Every parser of bytes under libFuzzer: make fuzz FUZZ_SECONDS=60 TARGETS="frame sql"
FUZZ_SECONDS ?= 600
fuzz:
	@scripts/install-dependencies build
	scripts/fuzz $(FUZZ_SECONDS) $(TARGETS)
