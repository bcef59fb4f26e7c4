package conformance

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// volumeSize is the minimum that mkfs.xfs accepts. Volumes are sparse files in memory.
const volumeSize = 300 << 20

// fileSystem says how to make and mount a real file system, and which model must permit its crashes.
type fileSystem struct {
	name, model  string
	kernelType   string
	mountOptions string
	mkfs         []string
	// regressionSeeds gave results that an earlier version of the model forbade.
	regressionSeeds []uint64
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// enterMountNamespace moves the test's goroutine into a private mount namespace, which ends with it.
// It skips the test if the machine cannot mount system.
func enterMountNamespace(t *testing.T, system fileSystem) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("mounting a loop device needs root")
	}
	if _, err := exec.LookPath(system.mkfs[0]); err != nil {
		t.Skipf("install e2fsprogs, xfsprogs and btrfs-progs: %v", err)
	}
	if _, err := os.Stat("/dev/loop-control"); err != nil {
		t.Skipf("the kernel has no loop devices: %v", err)
	}
	if types, err := os.ReadFile("/proc/filesystems"); err != nil || !strings.Contains(string(types), "\t"+system.kernelType+"\n") {
		t.Skipf("/proc/filesystems does not list %s", system.kernelType)
	}
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skipf("creating a mount namespace needs CAP_SYS_ADMIN: %v", err)
	}
	requireSuccess(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
}

func newVolume(t *testing.T) *os.File {
	t.Helper()
	descriptor, err := unix.MemfdCreate("volume", unix.MFD_CLOEXEC)
	requireSuccess(t, err)
	volume := os.NewFile(uintptr(descriptor), "volume")
	requireSuccess(t, volume.Truncate(volumeSize))
	return volume
}

// formatVolume returns a volume with an empty file system.
func formatVolume(t *testing.T, system fileSystem) *os.File {
	t.Helper()
	volume := newVolume(t)
	defer volume.Close()
	command := exec.CommandContext(t.Context(), system.mkfs[0], append(system.mkfs[1:], "/proc/self/fd/3")...)
	command.ExtraFiles = []*os.File{volume}
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", command, err, output)
	}
	return copyVolume(t, volume)
}

// copyVolume copies the blocks of source that are not all zeros.
func copyVolume(t *testing.T, source *os.File) *os.File {
	t.Helper()
	target := newVolume(t)
	var block [1 << 16]byte
	for offset := int64(0); ; offset += int64(len(block)) {
		next, err := source.Seek(offset, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return target
		}
		requireSuccess(t, err)
		offset = next - next%int64(len(block))
		_, err = source.ReadAt(block[:], offset)
		requireSuccess(t, err)
		if block != [len(block)]byte{} {
			_, err = target.WriteAt(block[:], offset)
			requireSuccess(t, err)
		}
	}
}

// attachVolume returns a free loop device on volume, which detaches when its last user closes it.
func attachVolume(t *testing.T, volume *os.File) *os.File {
	t.Helper()
	control, err := os.Open("/dev/loop-control")
	requireSuccess(t, err)
	defer control.Close()
	for {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		requireSuccess(t, err)
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		if errors.Is(err, unix.ENXIO) {
			continue // The device is still detaching.
		}
		requireSuccess(t, err)
		err = unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{Fd: uint32(volume.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
		if err == nil {
			return device
		}
		requireSuccess(t, device.Close())
		if !errors.Is(err, unix.EBUSY) { // With EBUSY, another process took the device first.
			t.Fatal(err)
		}
	}
}

// mountVolume runs use while volume is mounted on directory, and then closes volume. captureVolume
// returns what a power loss would leave of it.
func mountVolume(t *testing.T, system fileSystem, volume *os.File, directory string, use func(captureVolume func() *os.File)) {
	t.Helper()
	defer volume.Close()
	device := attachVolume(t, volume)
	defer device.Close()
	if err := unix.Mount(device.Name(), directory, system.kernelType, 0, system.mountOptions); err != nil {
		t.Fatalf("mount %s: %v", system.name, err)
	}
	// A child process of another test may briefly hold a descriptor, hence MNT_DETACH.
	defer func() { requireSuccess(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	use(func() *os.File {
		// A copy is a point in time only if no request overlaps it.
		for ; ; time.Sleep(time.Millisecond) {
			before, isIdle := readWriteCount(t, device)
			captured := copyVolume(t, volume)
			if after, isStillIdle := readWriteCount(t, device); isIdle && isStillIdle && before == after {
				return captured
			}
			requireSuccess(t, captured.Close())
		}
	})
}

// readWriteCount returns the number of completed writes and discards, and whether none is in flight.
// The kernel's Documentation/block/stat.rst lists the fields.
func readWriteCount(t *testing.T, device *os.File) (count string, isIdle bool) {
	t.Helper()
	content, err := os.ReadFile("/sys/block/" + strings.TrimPrefix(device.Name(), "/dev/") + "/stat")
	requireSuccess(t, err)
	fields := strings.Fields(string(content))
	return fields[4] + "+" + fields[11], fields[8] == "0"
}
