package invocation

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// maxWatchCount bounds the directories that ListOpenedFiles watches.
const maxWatchCount = 4096

// ListOpenedFiles returns the sorted paths of the files below roots that any process opens during runCommand.
func ListOpenedFiles(roots []string, runCommand func()) ([]string, error) {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	defer unix.Close(descriptor)
	directories, isOpened := map[int]string{}, map[string]bool{}
	for _, root := range roots {
		// The walk omits the directories that it cannot read. The slash makes it follow a root that is a symbolic link.
		_ = filepath.WalkDir(root+"/", func(path string, entry fs.DirEntry, err error) error {
			if len(directories) == maxWatchCount {
				return fs.SkipAll
			}
			if err == nil && entry.IsDir() {
				if watch, err := unix.InotifyAddWatch(descriptor, path, unix.IN_OPEN); err == nil {
					directories[watch] = path
				}
			}
			return nil
		})
	}
	readEvents := func() {
		buffer := make([]byte, 1<<16)
		for length, err := unix.Read(descriptor, buffer); err == nil; length, err = unix.Read(descriptor, buffer) {
			var event unix.InotifyEvent
			for events := bytes.NewBuffer(buffer[:length]); binary.Read(events, binary.NativeEndian, &event) == nil; {
				if name := bytes.TrimRight(events.Next(int(event.Len)), "\x00"); event.Mask == unix.IN_OPEN {
					isOpened[filepath.Join(directories[int(event.Wd)], string(name))] = true
				}
			}
		}
	}
	readEvents() // Those of the walk could fill the queue.
	runCommand()
	readEvents()
	return slices.Sorted(maps.Keys(isOpened)), nil
}
