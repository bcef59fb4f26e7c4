package tracer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// snapshotter turns one directory into events that build it.
type snapshotter struct {
	server int32
	events []trace.Event
	// readFile returns the content of a regular file.
	readFile func(absolutePath string) ([]byte, error)
	// firstPaths holds the first path of each inode number.
	firstPaths map[uint64]string
}

// takeSnapshot returns the events that build the directories, in a canonical order.
func takeSnapshot(roots, exclusions []string, readFile func(string) ([]byte, error)) ([]trace.Event, error) {
	s := snapshotter{readFile: readFile}
	directories := capture.Directories{Roots: roots, Exclusions: exclusions}
	err := directories.WalkFiles(func(absolutePath string, location capture.Location) error {
		if location.Path == "/" {
			s.server, s.firstPaths = location.Server, map[uint64]string{}
		}
		return s.addEntry(absolutePath, location.Path)
	})
	return s.events, err
}

func (s *snapshotter) addEvent(event trace.Event) {
	event.Process, event.Call, event.Site = s.server, trace.None, trace.None
	s.events = append(s.events, event)
}

func (s *snapshotter) addEntry(absolutePath, relativePath string) error {
	info, err := os.Lstat(absolutePath)
	if err != nil {
		return err
	}
	if status, isUnix := info.Sys().(*syscall.Stat_t); isUnix && !info.IsDir() {
		if bit := capture.DescribeSpecialMode(status.Mode); bit != "" {
			return fmt.Errorf("%s has %s, which an image cannot hold; if recovery does not need that file, pass --exclude", absolutePath, bit)
		}
		if firstPath, exists := s.firstPaths[status.Ino]; exists {
			s.addEvent(trace.Event{Op: trace.Link, Path: firstPath, NewPath: relativePath})
			return nil
		}
		if status.Nlink > 1 {
			s.firstPaths[status.Ino] = relativePath
		}
	}
	switch info.Mode().Type() {
	case fs.ModeDir:
		if relativePath != "/" {
			s.addEvent(trace.Event{Op: trace.Mkdir, Path: relativePath})
		}
	case fs.ModeSymlink:
		target, err := os.Readlink(absolutePath)
		s.addEvent(trace.Event{Op: trace.Symlink, Path: relativePath, Name: target})
		return err
	case 0:
		if info.Size() > trace.MaxEncodedBytes {
			return fmt.Errorf("%s has more than %d bytes; if recovery does not need it, pass --exclude", absolutePath, int64(trace.MaxEncodedBytes))
		}
		data, err := s.readFile(absolutePath)
		if err != nil {
			return err
		}
		s.addEvent(trace.Event{Op: trace.Create, Path: relativePath})
		if len(data) > 0 {
			s.addEvent(trace.Event{Op: trace.Write, Path: relativePath, Data: data})
		}
	default:
		return fmt.Errorf("%s is a special file, which an image cannot hold; pass --exclude", absolutePath)
	}
	if err := s.addAttributes(absolutePath, relativePath); err != nil {
		return fmt.Errorf("the attributes of %s: %w", absolutePath, err)
	}
	return nil
}

func (s *snapshotter) addAttributes(absolutePath, relativePath string) error {
	length, err := unix.Listxattr(absolutePath, nil)
	if length == 0 && err == nil || errors.Is(err, unix.ENOTSUP) {
		return nil
	}
	buffer := make([]byte, disk.MaxAttributeLength)
	if length, err = unix.Listxattr(absolutePath, buffer); err != nil {
		return err
	}
	for _, name := range slices.Sorted(strings.SplitSeq(string(buffer[:length]), "\x00")) {
		if name == "" || capture.IsPermissionAttribute(name) {
			continue
		}
		if !capture.IsUserAttribute(name) {
			return fmt.Errorf("an image cannot hold %s; if recovery does not need that file, pass --exclude", name)
		}
		if length, err = unix.Getxattr(absolutePath, name, buffer); err != nil {
			return err
		}
		s.addEvent(trace.Event{Op: trace.Setxattr, Path: relativePath, Name: name, Data: slices.Clone(buffer[:length])})
	}
	return nil
}

// verifyTrace returns an error unless t, with nothing lost, rebuilds the real directories.
func verifyTrace(t *trace.Trace, roots []string, excluded []string, scratchDirectory string) error {
	g, err := persistence.Build(t)
	if err != nil {
		return err
	}
	final, snapshots := image.NewBuilder(g).Build(g.NewPersistSet()), make([][]trace.Event, len(roots))
	for server, root := range roots {
		snapshots[server], err = takeSnapshot([]string{root}, excluded, func(absolutePath string) ([]byte, error) {
			// A file that is equal on both sides becomes empty on both, so that its data is never copied.
			if rebuilt, filePath := final.GetDisks()[server], absolutePath[len(root):]; hasContent(absolutePath, rebuilt, filePath) {
				return nil, rebuilt.Truncate(filePath, 0)
			}
			return os.ReadFile(absolutePath)
		})
		if err != nil {
			return err
		}
	}
	if err := final.WriteDirectory(scratchDirectory); errors.Is(err, image.ErrLinkLeavesImage) {
		return errors.Unwrap(err) // The temporary directory means nothing to the user.
	} else if err != nil {
		return err
	}
	for server, root := range roots {
		rebuilt, err := takeSnapshot([]string{filepath.Join(scratchDirectory, t.Servers[server].Name)}, excluded, os.ReadFile)
		if err != nil {
			return err
		}
		if differingPath := findDifference(rebuilt, snapshots[server]); differingPath != "" {
			return fmt.Errorf("the trace does not rebuild %s: an untraced process or a hard link from outside changed it",
				filepath.Join(root, differingPath))
		}
	}
	return nil
}

// hasContent reports whether the real file at absolutePath equals filePath on rebuilt.
func hasContent(absolutePath string, rebuilt disk.Disk, filePath string) bool {
	const chunkSize = 64 << 10
	file, err := os.Open(absolutePath)
	if err != nil {
		return false
	}
	defer file.Close()
	actual, expected := make([]byte, chunkSize), make([]byte, chunkSize)
	for offset := int64(0); err == nil; offset += chunkSize {
		var length int
		length, err = file.ReadAt(actual, offset)
		expectedLength, readErr := rebuilt.ReadAt(filePath, expected, offset)
		if readErr != nil || !bytes.Equal(actual[:length], expected[:expectedLength]) {
			return false
		}
	}
	return errors.Is(err, io.EOF)
}

// findDifference returns a path at which two snapshots differ, or "" if they are equal.
func findDifference(a, b []trace.Event) string {
	type eventKey struct {
		op                  trace.Op
		path, newPath, name string
	}
	getKey := func(event trace.Event) eventKey {
		if event.Op == trace.Symlink { // An image relocates the target, and no call changes it.
			event.Name = ""
		}
		return eventKey{event.Op, event.Path, event.NewPath, event.Name}
	}
	for _, pair := range [][2][]trace.Event{{a, b}, {b, a}} {
		data := map[eventKey][]byte{}
		for _, event := range pair[0] {
			data[getKey(event)] = event.Data
		}
		for _, event := range pair[1] {
			if other, exists := data[getKey(event)]; !exists || !bytes.Equal(other, event.Data) {
				return event.Path
			}
		}
	}
	return ""
}
