package mutants

import (
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

const savingScript = `
ranks = 2
def save(io, rank):
    file = io.create("/part.%d.tmp" % rank, stripe_count = 2)
    io.write(file, 0, io.pattern(str(rank), 200000))
    io.fsync(file)
    io.rename("/part.%d.tmp" % rank, "/part.%d" % rank)
    io.fsync_dir("/")
def run(io, rank):
    save(io, rank)
def check(io):
    for rank in range(ranks):
        if io.exists("/part.%d" % rank):
            io.expect("/part.%d" % rank, 0, io.pattern(str(rank), 200000))
`

const savingRestart = `
def restart(io, rank):
    if not io.exists("/part.%d" % rank):
        save(io, rank)
`

// listTransformingEdits gives storage servers that encode the slice encoded of each unit in place, and retain their requests.
func listTransformingEdits(encoded string) []overlay.Edit {
	const storageFile = "stripefs/storage.go"
	return []overlay.Edit{
		{File: storageFile, New: `func swapNibbles(data []byte) { for index, value := range data { data[index] = value<<4 | value>>4 } }`},
		{File: storageFile, Old: "type storageServer struct {", New: "type storageServer struct {\nretained [][2][]byte"},
		{File: storageFile, Function: "readChunk", Old: "out.Data = buffer[:length]", New: "out.Data = buffer[:length]; swapNibbles(out.Data)"},
		{File: storageFile, Function: "writeChunk", Old: "range in.Units {", New: `range in.Units {
			if slices.ContainsFunc(s.retained, func(pair [2][]byte) bool { return !slices.Equal(pair[0], pair[1]) }) { return syscall.EIO }
			swapNibbles(` + encoded + `)
			s.retained = append(s.retained, [2][]byte{unit, slices.Clone(unit)})`},
	}
}

func TestServerMayChangeAndRetainItsRequests(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	correctPath := buildChangedTarget(t, listTransformingEdits("unit")...)
	if err := compareCheckStatus(t, exitPassed, "--target", correctPath, writeWorkload(t, savingScript+savingRestart)); err != nil {
		t.Errorf("the servers encode whole units: %v", err)
	}
	damagingPath := buildChangedTarget(t, listTransformingEdits("unit[:min(len(unit), 60000)]")...)
	if err := compareCheckStatus(t, exitFailed, "--target", damagingPath, writeWorkload(t, savingScript)); err != nil {
		t.Errorf("the servers omit the end of a unit: %v", err)
	}
}
