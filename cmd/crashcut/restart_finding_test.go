package main

import (
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// Each rank fails only after a first crash that tears its own mirror.
func TestFilesOfASecondCrashHasTheCopyOfEachRank(t *testing.T) {
	w := newWorkspace(t)
	w.writeFile("a.star", `ranks = 2
def store_file(io, file, data):
    io.write(file, 0, data)
    io.fsync(file)
def encode_record(io, step):
    data = io.pattern("v%d" % step, 12000)
    return data + bytes(io.sha256(data))
def is_valid(io, path):
    data = io.read_file(path)
    return len(data) == 12064 and bytes(io.sha256(data[:12000])) == data[12000:]
def setup(io):
    for rank in range(ranks):
        store_file(io, io.create("/a%d" % rank), encode_record(io, 0))
        store_file(io, io.create("/b%d" % rank), encode_record(io, 0))
def run(io, rank):
    for step in range(1, 3):
        store_file(io, io.open("/a%d" % rank), encode_record(io, step))
        store_file(io, io.open("/b%d" % rank), encode_record(io, step))
def restart(io, rank):
    primary, mirror = "/a%d" % rank, "/b%d" % rank
    if is_valid(io, primary):
        data = io.read_file(primary)
        store_file(io, io.create(primary), data)
        store_file(io, io.open(mirror), io.read_file(primary))
    elif is_valid(io, mirror):
        store_file(io, io.open(primary), io.read_file(mirror))
    else:
        fail("no valid copy")
def check_rank(io, rank):
    records = [encode_record(io, step) for step in range(4)]
    if not any([io.holds("/a%d" % rank, 0, record) and io.holds("/b%d" % rank, 0, record) for record in records]):
        fail("the copies differ")
def check(io):
    io.for_each(range(ranks), check_rank)
`)
	findings := w.parseReports(w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--json").stdout, 1)[0].Findings
	testutil.CheckDamagedFiles(t, "a", findings, "/a0 /a1")
}

// The temporary file is new after some first crashes, and is truncated after others.
func TestUnsyncedWriteOfARestartIsOneFinding(t *testing.T) {
	titles := listFindingTitles(t, `ranks = 2
def save_step(io, rank, step, is_synced):
    file = io.create("/rank%d/step.tmp" % rank)
    io.write(file, 0, str(step))
    if is_synced:
        io.fsync(file)
    io.rename("/rank%d/step.tmp" % rank, "/rank%d/step" % rank)
def setup(io):
    for rank in range(ranks):
        io.mkdir("/rank%d" % rank)
        save_step(io, rank, 0, True)
def run(io, rank):
    for step in range(1, 5):
        save_step(io, rank, step, True)
        io.barrier()
def restart(io, rank):
    for step in range(int(str(io.read_file("/rank%d/step" % rank))) + 1, 5):
        save_step(io, rank, step, step != 3)
def check(io):
    for rank in range(ranks):
        io.expect("/rank%d/step" % rank, 0, "4")
`)
	if len(titles) != 1 {
		t.Errorf("the findings are %q, expected one", titles)
	}
}
