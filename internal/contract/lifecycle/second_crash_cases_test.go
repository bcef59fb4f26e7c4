package lifecycle

import (
	"fmt"
	"testing"
)

func TestEncodedListingsIncludeEveryRealOutcome(t *testing.T) {
	t.Parallel()
	const run = `    for index in range(5 * rank):
        io.write(file, 150 * index, "A")`
	const list = `    names = [str(index) for index in range(5) if io.holds("/a", 150 * index, "A")]
    file, offset = io.create("/index"), 0
    `
	for _, restart := range []string{
		list + `io.write(file, 0, json.encode(names))`,
		list + `for name in names[2:]: io.write(file, offset, name); offset += 1`,
	} {
		if _, pairCount := compareOutcomes(t, fmt.Sprintf(outcomeSource, run, restart), 1); pairCount == 0 {
			t.Errorf("%s has more than %d pairs of crashes, expected an enumeration", restart, *pairLimit)
		}
	}
}

// Each restart continues from one of five positions, and so is evaluated by cases.
func TestCasesOfRestartIncludeEveryRealOutcome(t *testing.T) {
	t.Parallel()
	const run = `    for index in range(4 * rank):
        io.write(file, 200 * index, "A")
        if index % 2 == 1:
            io.fsync(file)`
	const scan = `    position = 0
    while position < 4 and io.holds("/a", 200 * position, "A"):
        position += 1
    `
	for name, restart := range map[string]string{
		"truncate":             `io.truncate(file, 150 * position)`,
		"conditional truncate": `if io.holds("/a", 600, "0"): io.truncate(file, 150 * position)`,
		"write":                `io.write(file, 170 * position, "mmmm")`,
		"resumed loop":         `for index in range(position, 4): io.write(file, 200 * index, "m")`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				if _, pairCount := compareOutcomes(t, fmt.Sprintf(outcomeSource, run, scan+restart), seed); pairCount == 0 {
					t.Errorf("seed %d has more than %d pairs of crashes, expected an enumeration", seed, *pairLimit)
				}
			}
		})
	}
}

func TestSecondCrashesIncludeTheBytesThatReturnAfterATruncateOnBtrfs(t *testing.T) {
	t.Parallel()
	const seed, restart = 7310024, `io.write(io.create("/a"), 0, "m" * 300)` // The seed selects btrfs storage, and the declared guarantees.
	if _, pairCount := compareOutcomes(t, fmt.Sprintf(outcomeSource, "    pass", "    "+restart), seed); pairCount == 0 {
		t.Errorf("the script has more than %d pairs of crashes, expected an enumeration", *pairLimit)
	}
}
