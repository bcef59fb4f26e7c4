package stripefs

import (
	"errors"
	"fmt"
	"path"
	"syscall"

	"lakemoor.example/crashcut/sdk/instrument"
)

// The methods in this file are a part of the test harness, like the interpreter of scripts: they record the calls of a Go program with
// its arguments and the results that it receives. Do not change them. The file system's code begins in sessionCalls and fileCalls.

// entryPointFile is the instrument.Site.File of this file.
const entryPointFile = "stripefs/entry_points.go"

// Mkdir makes a directory.
func (s *Session) Mkdir(name string) error {
	return s.enterCall(instrument.Call{Name: "mkdir", Path: name}, func(*instrument.Call) error { return sessionCalls{s}.Mkdir(name) })
}

// Rmdir removes an empty directory.
func (s *Session) Rmdir(name string) error {
	return s.enterCall(instrument.Call{Name: "rmdir", Path: name}, func(*instrument.Call) error { return sessionCalls{s}.Rmdir(name) })
}

// Unlink removes a file.
func (s *Session) Unlink(name string) error {
	return s.enterCall(instrument.Call{Name: "unlink", Path: name}, func(*instrument.Call) error { return sessionCalls{s}.Unlink(name) })
}

// SyncDirectory makes the changes to a directory's entries durable.
func (s *Session) SyncDirectory(name string) error {
	return s.enterCall(instrument.Call{Name: "fsync_dir", Path: name}, func(*instrument.Call) error { return sessionCalls{s}.SyncDirectory(name) })
}

// SyncFileSystem makes every call of any rank that has returned durable.
func (s *Session) SyncFileSystem() error {
	return s.enterCall(instrument.Call{Name: "syncfs", Path: "/"}, func(*instrument.Call) error { return sessionCalls{s}.SyncFileSystem() })
}

// Rename atomically renames a file or directory.
func (s *Session) Rename(oldPath, newPath string) error {
	details := instrument.Call{Name: "rename", Path: oldPath, NewPath: path.Clean(newPath)}
	return s.enterCall(details, func(*instrument.Call) error { return sessionCalls{s}.Rename(oldPath, newPath) })
}

// Create opens a new file with the given layout, or an existing file after truncating it.
func (s *Session) Create(name string, layout Layout) (file *File, err error) {
	err = s.enterCall(instrument.Call{Name: "create", Path: name}, func(details *instrument.Call) (err error) {
		if file, err = (sessionCalls{s}).Create(name, layout); err == nil {
			details.FileID = uint64(file.GetID())
		}
		return err
	})
	return file, err
}

// Open opens an existing file for reading and writing.
func (s *Session) Open(name string) (file *File, err error) {
	err = s.enterCall(instrument.Call{Name: "open", Path: name}, func(details *instrument.Call) (err error) {
		if file, err = (sessionCalls{s}).Open(name); err == nil {
			details.FileID = uint64(file.GetID())
		}
		return err
	})
	return file, err
}

// Barrier waits for all ranks.
func (s *Session) Barrier() error {
	return s.enterCall(instrument.Call{Name: "barrier"}, func(*instrument.Call) error { return sessionCalls{s}.Barrier() })
}

// AllGather is a barrier that returns every rank's value, in rank order. All ranks must pass the same name.
func (s *Session) AllGather(name string, value []byte) (values [][]byte, err error) {
	err = s.enterCall(instrument.Call{Name: "barrier"}, func(*instrument.Call) (err error) {
		values, err = sessionCalls{s}.AllGather(name, value)
		return err
	})
	return values, err
}

// Mark records that the program has reached a label, such as "told the user it was saved".
func (s *Session) Mark(label string) {
	_ = s.TraceCall(instrument.Call{Name: "mark", Path: label}, func(*instrument.Call) error {
		s.rank.Mark(label)
		return nil
	})
}

// WriteAt writes data at offset. It does not retain data.
func (f *File) WriteAt(data []byte, offset int64) error {
	details := f.newRecord("write", offset)
	details.Data = data
	return f.session.enterCall(details, func(*instrument.Call) error { return fileCalls{f}.WriteAt(data, offset) })
}

// ReadAt returns up to length bytes from offset; fewer at the end of the file.
func (f *File) ReadAt(offset, length int64) (data []byte, err error) {
	err = f.session.enterCall(f.newRecord("read", offset), func(*instrument.Call) (err error) {
		data, err = fileCalls{f}.ReadAt(offset, length)
		return err
	})
	return data, err
}

// Truncate sets the size of the file.
func (f *File) Truncate(size int64) error {
	return f.session.enterCall(f.newRecord("truncate", size), func(*instrument.Call) error { return fileCalls{f}.Truncate(size) })
}

// Sync makes the size and the data of the file durable, whichever rank wrote them, but not its name.
func (f *File) Sync() error {
	return f.session.enterCall(f.newRecord("fsync", 0), func(*instrument.Call) error { return fileCalls{f}.Sync() })
}

// SyncRange makes the size of the file and the length bytes at offset durable, as a write with O_DSYNC does.
func (f *File) SyncRange(offset, length int64) error {
	details := f.newRecord("sync_range", offset)
	details.Length = length
	return f.session.enterCall(details, func(*instrument.Call) error { return fileCalls{f}.SyncRange(offset, length) })
}

// Close closes the file. It does not sync.
func (f *File) Close() error {
	return f.session.enterCall(f.newRecord("close", 0), func(*instrument.Call) error { return fileCalls{f}.Close() })
}

func (f *File) newRecord(name string, offset int64) instrument.Call {
	return instrument.Call{Name: name, Path: f.path, FileID: uint64(f.entry.ID), Offset: offset}
}

// IsInProgram reports whether s belongs to a rank that is a process of its own, and not to a script or a scenario.
func (s *Session) IsInProgram() bool { return instrument.IsProcessRank(s.rank) }

// enterCall runs call for the caller of its caller. In a Go program it records details, and not what call traces.
func (s *Session) enterCall(details instrument.Call, call func(*instrument.Call) error) (err error) {
	if s.requestedCall != nil {
		return call(&details)
	}
	if s.entrySite = instrument.GetCallerSite(2); !s.IsInProgram() {
		return call(&details)
	}
	if details.Data = s.CloneData(details.Data); details.Name != "barrier" {
		details.Path = path.Clean(details.Path)
	}
	_ = s.TraceRequestedCall(details, func(traced *instrument.Call) error {
		if err = call(traced); err == nil && traced.Name != "barrier" {
			err = s.AddMissingIDs(traced)
		}
		return FilterRecordedError(traced.Name, err)
	})
	return err
}

// FilterRecordedError returns nil if a call with the given name and error stays in the trace. A write to a removed file does: it has
// reached the chunks, and a crash that loses the removal shows its data.
func FilterRecordedError(callName string, err error) error {
	if callName == "write" && errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}

// ErrUntracedChange is the error of AddMissingIDs for a call whose objects cannot be looked up afterwards.
var ErrUntracedChange = errors.New("without Session.TraceCall")

// AddMissingIDs follows a successful call on paths. If the build has reported no IDs, it looks up those of a call that changes no name.
func (s *Session) AddMissingIDs(details *instrument.Call) error {
	if details.FileID != 0 {
		return nil
	}
	if details.Name != "fsync_dir" && details.Name != "syncfs" && details.Path != details.NewPath {
		return fmt.Errorf("the build has returned from %s of %s %w", details.Name, details.Path, ErrUntracedChange)
	}
	named, err := s.client.LookupPath(details.Path)
	parent, parentErr := s.client.LookupPath(path.Dir(details.Path))
	details.FileID, details.DirectoryID, details.NewDirectoryID = uint64(named.ID), uint64(parent.ID), uint64(parent.ID)
	return errors.Join(err, parentErr)
}
