package check_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/stripefs/workload"
)

// checksumPrelude builds logs of records. The synced sectors at the start of a log keep its CRCs from being solved exactly.
const checksumPrelude = `
def encode(number):
    return bytes([number >> shift & 255 for shift in (0, 8, 16, 24)])
def build_log(io, records, log):
    for label, length, scope, mask in records:
        body = io.pattern(label, length - 4) if label else b"\x00" * (length - 4)
        log += body + (encode(crc(io, log + body if scope == "log" else body) ^ mask) if scope else body[:4])
    return log
def get_log(io, records):
    return build_log(io, records, io.pattern("prefix", PREFIX_LENGTH))
`

// generateRecords returns the elements of an argument of build_log.
func (g generator) generateRecords(scope, mask string, lengths []string) (records []string) {
	for range 1 + g.IntN(3) {
		records = append(records, fmt.Sprintf("(%q, %s, %q, %s)", g.pickString("a", "a", "b", "c", "d", ""), g.pickString(lengths...),
			g.pickString(scope, scope, scope, "log", "record", ""), g.pickString(mask, mask, mask, "0", "0xffffffff")))
	}
	return records
}

func formatList(elements []string) string { return "[" + strings.Join(elements, ", ") + "]" }

// generateChecksumWorkload returns a script whose data has nested CRCs, holes and repeated records, and whose check accepts by a CRC.
func (g generator) generateChecksumWorkload() string {
	scope, mask := g.pickString("log", "log", "record"), g.pickString("0", "0xffffffff", "0xffffffff", "0xa282ead8")
	lengths := [][]string{{"512"}, {"512", "1024"}, {"256", "512", "768"}, {"100", "412", "512", "700"}}[g.IntN(4)]
	versions := [][]string{g.generateRecords(scope, mask, lengths), g.generateRecords(scope, mask, lengths)}
	var steps []string
	for _, records := range versions {
		for count := range records {
			step := fmt.Sprintf("write_tail(io, file, get_log(io, %s), len(get_log(io, %s)))", formatList(records[:count+1]), formatList(records[:count]))
			steps = append(steps, step, g.pickString("pass", "pass", "pass", "io.fsync(file)"))
		}
		steps = append(steps, g.pickString("pass", "pass", "io.fsync(file)", "io.truncate(file, PREFIX_LENGTH)",
			`io.write(file, io.size("/a") + 512, get_log(io, `+formatList(records)+`)[-512:])`))
	}
	selected := versions[g.IntN(len(versions))]
	preimage := "get_log(io, " + formatList(selected[:1+g.IntN(len(selected))]) + ")"
	isAccepted := g.pickString(
		"crc(io, data) == crc(io, "+preimage+")", "crc(io, data) == crc(io, "+preimage+")",
		`encode(crc(io, data)) == io.read_file("/sum")`, "encode(crc(io, data[:-4]) ^ "+mask+") == data[-4:]",
		"crc(io, data) == 0xffffffff", `crc(io, data + b"end") == crc(io, `+preimage+` + b"end")`,
		`crc(io, data + io.read_file("/b")) == crc(io, `+preimage+` + b"tail")`, `crc(io, data) == crc(io, data[:-512])`,
		`crc(io, data + io.read_file("/b") + b"end") == crc(io, `+preimage+` + b"tailend")`,
		"len(data) >= PREFIX_LENGTH + 1024 and crc(io, data[:PREFIX_LENGTH + 1024]) == crc(io, "+preimage+")",
	)
	return checksumPrelude + fmt.Sprintf(`
PREFIX_LENGTH = %s * 512
def crc(io, data):
    return io.%s(data)
def write_tail(io, file, log, offset):
    io.write(file, offset, log[offset:])
def setup(io):
    io.create("/a")
    io.create("/b")
    io.write(io.create("/sum"), 0, encode(crc(io, %s)))
def run(io, rank):
    file = io.open("/a")
    io.write(file, 0, get_log(io, []))
    io.fsync(file)
    io.mark("prefix")
    io.write(io.open("/b"), 0, "tail")
    %s
def check(io):
    if io.reached("prefix"):
        data = io.read_file("/a")
        if %s:
            fail("accepted", len(data) - PREFIX_LENGTH, repr(data[-4:]))
`, g.pickString("16", "48"), g.pickString("crc32", "crc32c"), preimage, strings.Join(steps, "\n    "), isAccepted)
}

func TestChecksumReadersMatchStockInterpreter(t *testing.T) {
	compareRandomWorkloads(t, *workloadCount/2, generator.generateChecksumWorkload)
}

// Each seed needs another family of collisions, and few random workloads need any.
func TestRareCollisionsMatchStockInterpreter(t *testing.T) {
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	for _, seed := range []uint64{1022, 23443, 24825, 27155, 523903, 544418} {
		g := generator{rand.New(rand.NewPCG(seed, 0))}
		source, model := g.generateChecksumWorkload(), g.pickString("ext4-ordered", "ext4-ordered", "ext4-journal", "btrfs")
		f := newFixture(t, source, workload.Options{MetadataModel: model, StorageModel: model, SectorSize: sectorSize})
		f.requireSameFailures(f.findClasses(false, 4096), f.findClasses(true, 4096))
	}
}
