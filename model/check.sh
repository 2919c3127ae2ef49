#!/usr/bin/env bash
# Checks the models with Spin: every configuration exhaustively, then that removing each rule breaks
# the promise it protects, then that each scenario can be reached. The tables are in
# each model's checks.sh.
#
#   model/check.sh                       everything
#   model/check.sh TOO_FEW_SEALS         one line of the tables, printing its counterexample
#   model/check.sh shared/LAST_END_WINS  the same for the model of shared logs
#
# If VARVE_TEST_PASSED names a folder, a whole run records each check that passes there, under the hash of its inputs,
# and skips those that it finds. The variable is unset by default. .ci/run sets it, which saves ten minutes of CPU: see journal/ci.md.
set -euo pipefail

self=$(realpath "$0")
root=$(dirname "$self")
memory_mb=2000 # for each search
max_jobs=8

names() { awk '/^[^#]/ { print $1 }' <<<"$1"; }
row() { awk -v name="$2" '$1 == name { $1 = ""; print }' <<<"$1"; }

# Sets defines, the arguments for Spin, and expected, the promise that must break (if any).
lookup() {
	local name=$1 configuration=$1 sizes values k
	defines=() expected=
	if [[ $(row "$rules" "$name") ]]; then
		read -r configuration expected <<<"$(row "$rules" "$name")"
		defines=("-DBUG_$name")
	elif [[ $(row "$scenarios" "$name") ]]; then
		read -r configuration <<<"$(row "$scenarios" "$name")"
		defines=("-DREACH=$name") expected=unreached
	fi
	[[ -z $expected ]] || defines+=("-DEXPECTED=$expected")
	read -ra sizes <<<"$(sed -n 's/^# name//p' <<<"$configurations")"
	read -ra values <<<"$(row "$configurations" "$configuration")"
	((${#values[@]} > 0)) || { echo "check.sh: no configuration, rule or scenario is called $name" >&2; exit 2; }
	for k in "${!sizes[@]}"; do
		defines+=("-D${sizes[k]}=${values[k]}")
		[[ ${sizes[k]} != SLOTS ]] || defines+=("-DMAX_SLOTS=${values[k]:0:1}")
	done
}

# Searches in the current directory, leaving the verdict in pan.out.
search() {
	local flags=(-O2)
	[[ -z $expected ]] || flags=(-O1)
	# Breadth first takes more memory, but finds the shortest story.
	[[ -z $expected || $1 != trace ]] || flags+=(-DBFS)
	spin "${defines[@]}" -a varve.pml
	gcc -w "${flags[@]}" -DSAFETY -DNOREDUCE -DCOLLAPSE -DMEMLIM=$memory_mb -o pan pan.c
	# -E: a process that waits for ever is a crashed node. -b: running out of depth is an error.
	./pan -E -b -n -m100000 -w24 >pan.out || true
}

verdict() {
	if [[ $expected ]]; then
		grep -q "assertion violated $expected " pan.out
	else
		grep -q 'errors: 0$' pan.out && ! grep -Eq 'not completed|too small|MEMLIM|out of memory' pan.out
	fi
}

# inputs MODEL NAME prints a hash of all that a check depends on: the model, its tables, this script and the tools.
inputs() {
	{ echo "$2" && spin -V && gcc --version && gcc -dumpmachine && cat "$self" && cd "$1" && sha256sum checks.sh ./*.pml; } | sha256sum | cut -c-64
}

check() {
	local name=$1 trace=$2 model outcome record=
	model=$root/$(dirname "$name")
	source "$model/checks.sh"
	lookup "$(basename "$name")"
	if [[ ${VARVE_TEST_PASSED:-} && $trace == quiet ]]; then
		mkdir -p "$VARVE_TEST_PASSED"
		record=$(realpath "$VARVE_TEST_PASSED")/$(inputs "$model" "$name")
		if [[ -e $record ]]; then
			touch "$record"
			printf 'ok   %-32s passed before, with the same inputs\n' "$name"
			return
		fi
	fi
	dir=$(mktemp -d)
	trap 'rm -rf "$dir"' EXIT
	cp "$model"/*.pml "$dir"
	cd "$dir"
	search "$trace"
	if [[ $trace == trace && -f varve.pml.trail ]]; then
		spin "${defines[@]}" -t -T -B varve.pml | grep -Ev '^(spin:|#)' || true
	fi
	if ! verdict; then
		printf 'FAIL %s: expected %s\n%s\n' "$name" "${expected:-a complete search with no violation}" "$(grep -v '^Depth=' pan.out)"
		exit 1
	fi
	[[ -z $record ]] || touch "$record"
	case $expected in
	'') outcome=holds ;;
	unreached) outcome=reached ;;
	*) outcome="breaks $expected" ;;
	esac
	printf 'ok   %-32s %-16s %9s states %4ss\n' "$name" "$outcome" "$(awk '/states, stored/ { printf "%d", $1 }' pan.out)" $SECONDS
}

if (($# > 0)); then
	check "$1" "${2:-trace}"
	exit
fi

checks=()
for prefix in '' shared/ dates/ replicas/ frozen/ frozen/commits/ quick/; do
	source "$root/${prefix}checks.sh"
	# A switch that the tables forget would never be tried, and one that the model lacks removes nothing.
	diff <(grep -oh 'BUG_[A-Z0-9_]\+' "$root/$prefix"*.pml | cut -c5- | sort -u) <(names "$rules" | sort)
	mapfile -t -O ${#checks[@]} checks < <(names "$configurations$rules$scenarios" | sed "s|^|$prefix|")
done

jobs=$(getconf _NPROCESSORS_ONLN)
printf '%s\n' "${checks[@]}" | xargs -P $((jobs < max_jobs ? jobs : max_jobs)) -I{} "$self" {} quiet
echo "The models hold."
