package suite

import (
	"math/rand/v2"
	"slices"
)

// neutralCalls must change nothing: most are refused, and the others only read. /r, /r/f and /r/steps are
// a directory, a file and a checkpoint that no other call uses.
var neutralCalls = []string{
	`io.mkdir("/r")`, `io.mkdir("r")`, `io.mkdir("/r/f/g")`, `io.mkdir("/" + "n" * 256)`, `io.mkdir("/r/\x00")`, `io.mkdir("/r" * 2048)`,
	`io.create("/r")`, `io.create("/r/f", stripe_count = 0)`, `io.create("/r/f", stripe_size = 1)`, `io.open("/r/missing")`,
	`io.unlink("/r")`, `io.unlink("/r/missing")`, `io.rmdir("/")`, `io.rmdir("/r")`, `io.rmdir("/r/f")`,
	`io.rename("/r/f", "/r/f")`, `io.rename("/r", "/r/g")`, `io.rename("/r/f", "/r")`, `io.rename("/r/steps", "/r/f")`,
	`io.rename("/r/steps", "/r")`, `io.rename("/missing", "/r/f")`, `io.rename("/r/f", "/missing/f")`,
	`io.write(io.open("/r/f"), -1, "x")`, `io.write(io.open("/r/f"), 1 << 40, "x")`, `io.write(io.open("/r/f"), 9000, "")`,
	`io.truncate(io.open("/r/f"), -1)`, `io.truncate(io.open("/r/f"), 5000)`,
	`io.read(io.open("/r/f"), -1, 1)`, `io.read(io.open("/r/f"), 0, -1)`, `io.fsync_dir("/r/f")`, `io.list_dir("/")`, `io.mark("label")`,
	`io.checkpoint("/r/steps", 1, "again")`, `io.checkpoint("/r/steps", 2, "data", keep = 0)`,
	`io.checkpoint("/r/steps", 2, "data", layout = "")`, `io.checkpoint("steps", 2, "data")`,
}

// newNeutralFamily returns each of neutralCalls, several times, between random calls and their syncs.
func newNeutralFamily() Family {
	return Family{Name: "neutral", Count: 4 * len(neutralCalls), RangeLength: 12, build: func(index int, random *rand.Rand) Workload {
		statements := drawStatements(newNameState(&plainNames), 2, random)
		statements = slices.Insert(statements, 2, "io.attempt(lambda: "+neutralCalls[index%len(neutralCalls)]+")")
		setup := formatNameSetup(drawSetupStyle(random), `io.mkdir("/r")`, `write_file(io, "/r/f", LABEL)`, `io.checkpoint("/r/steps", 1, "data")`)
		return Workload{Script: setup + formatFunction("run", "io, rank", statements...)}
	}}
}
