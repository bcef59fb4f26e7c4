package schedules

import (
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// Both writes of /b/t extend it to one byte. The failure needs rank 2 to do so first.
const equalExtensionScript = `
ranks = 3

def setup(io):
    io.mkdir("/a")
    io.mkdir("/b")
    io.write(io.create("/a/s"), 0, "0")
    io.create("/b/t")

def run(io, rank):
    if rank == 0:
        file_b_t = io.open("/b/t")
        if io.attempt(io.mkdir, "/b/lock") == None:
            io.mark("mB")
        io.attempt(io.write, file_b_t, 0, "C")
        io.attempt(io.unlink, "/a/x")
    if rank == 1:
        io.attempt(io.unlink, "/a/x")
        if not len(io.list_dir("/a")) >= 2:
            io.mark("mF")
    if rank == 2:
        file_b_t = io.open("/b/t")
        io.attempt(io.write, file_b_t, 0, "G")
        if io.read_file("/a/s") == b"0":
            file_a_y = io.create("/a/y")
        file_a_x = io.create("/a/x")
        io.attempt(io.write, file_a_x, 0, "I")

def check(io):
    if io.exists("/a/x") and io.read_file("/a/x") == b"\x00" and io.exists("/b/lock") and io.exists("/b/t") and io.read_file("/b/t") == b"" and not io.reached("mB") and io.reached("mF"):
        fail("forbidden outcome")
`

func TestEqualExtensionsOfAFileRunInBothOrders(t *testing.T) {
	t.Parallel()
	if !hasFailure(t, recordScript(t, equalExtensionScript, workload.Options{NewSelector: newSelector, ExecutionLimit: 1})) {
		t.Error("no execution fails, expected one in which rank 2 extends /b/t before rank 0 has written")
	}
}
