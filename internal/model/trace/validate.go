package trace

import (
	"errors"
	"fmt"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
)

// Validate checks the limits, that every index is in range, that Events is a linear extension of
// happens-before, and that every disk call succeeds. An error about an event is an *EventError.
func Validate(t *Trace) error {
	if count := max(len(t.Setup), len(t.Events), len(t.Calls), len(t.Sites)); count > MaxEventCount {
		return fmt.Errorf("%d events, calls or sites exceed the limit of %d", count, MaxEventCount)
	}
	if err := validateProcesses(t); err != nil {
		return err
	}
	namespace := NewNamespace(len(t.Servers))
	for index := range t.Setup {
		if err := validateEvent(t, &t.Setup[index], namespace); err != nil {
			return &EventError{Index: index, IsSetup: true, Err: err}
		}
	}
	for index := range t.Events {
		if err := validateEvent(t, &t.Events[index], namespace); err != nil {
			return &EventError{Index: index, Err: err}
		}
	}
	for index := range t.Calls {
		if err := validateCall(t, index); err != nil {
			return fmt.Errorf("call %d: %w", index, err)
		}
	}
	_, err := MatchMessages(t.Events)
	return err
}

func validateProcesses(t *Trace) error {
	if len(t.Processes) > MaxProcessCount {
		return fmt.Errorf("%d processes exceed the limit of %d", len(t.Processes), MaxProcessCount)
	}
	if len(t.Servers) > len(t.Processes) {
		return fmt.Errorf("%d servers exceed the %d processes", len(t.Servers), len(t.Processes))
	}
	names := map[string]bool{}
	for _, server := range t.Servers {
		// The name becomes a subdirectory of an image directory.
		if server.Name == "" || strings.Contains(server.Name, "/") || disk.ValidatePath("/"+server.Name) != nil {
			return fmt.Errorf("server name %.300q is not a valid file name", server.Name)
		}
		if names[server.Name] {
			return fmt.Errorf("server %q is listed twice", server.Name)
		}
		names[server.Name] = true
		if size := server.SectorSize; size < MinSectorSize || PageSize%size != 0 {
			return fmt.Errorf("server %q: sector_size %d is not a power of two from %d to %d", server.Name, size, MinSectorSize, PageSize)
		}
	}
	return nil
}

// checkIndex returns an error unless index is None or below count.
func checkIndex(field string, index int32, count int) error {
	if index < None || int(index) >= count {
		return fmt.Errorf("%s index %d is not below %d", field, index, count)
	}
	return nil
}

// checkRange returns an error unless length bytes at offset fit in a file.
func checkRange(offset int64, length int) error {
	if offset < 0 || offset > MaxFileSize-int64(length) {
		return fmt.Errorf("offset or size %d is negative, or the file would exceed the limit of %d bytes", offset, int64(MaxFileSize))
	}
	return nil
}

func validateEvent(t *Trace, event *Event, namespace *Namespace) error {
	if !event.Op.IsValid() {
		return fmt.Errorf("op %d is unknown", event.Op)
	}
	if event.Process < 0 || int(event.Process) >= len(t.Processes) {
		return fmt.Errorf("process index %d is not below %d", event.Process, len(t.Processes))
	}
	if err := errors.Join(checkIndex("call", event.Call, len(t.Calls)), checkIndex("site", event.Site, len(t.Sites))); err != nil {
		return err
	}
	switch {
	case !event.Op.IsDiskCall():
		return nil
	case int(event.Process) >= len(t.Servers):
		return fmt.Errorf("process %.100q calls %v but is not a server", t.Processes[event.Process], event.Op)
	case event.ConcurrentCount < 0:
		return fmt.Errorf("concurrent_count %d is negative", event.ConcurrentCount)
	case event.Length < 0 || event.Length > MaxFileSize:
		return fmt.Errorf("length %d is negative or exceeds the limit of %d bytes", event.Length, int64(MaxFileSize))
	case event.Op == Setxattr && (!isValidString(event.Name, disk.MaxNameLength) || len(event.Data) > disk.MaxAttributeLength):
		return fmt.Errorf("setxattr needs a name of 1 to %d bytes without NUL, and at most %d bytes of data", disk.MaxNameLength, disk.MaxAttributeLength)
	case event.Op == Symlink && !isValidString(event.Name, disk.MaxPathLength):
		return fmt.Errorf("symlink needs a target of 1 to %d bytes without NUL", disk.MaxPathLength)
	}
	if err := checkRange(event.Offset, len(event.Data)); err != nil {
		return err
	}
	_, err := namespace.Apply(event)
	return err
}

func isValidString(text string, maxLength int) bool {
	return text != "" && len(text) <= maxLength && strings.IndexByte(text, 0) < 0
}

func validateCall(t *Trace, index int) error {
	call := &t.Calls[index]
	if call.Begin > call.End || (call.Begin == None) != (call.End == None) {
		return fmt.Errorf("begin %d and end %d are not a range of events", call.Begin, call.End)
	}
	return errors.Join(checkIndex("rank", call.Rank, MaxProcessCount), checkIndex("parent", call.Parent, index),
		checkIndex("site", call.Site, len(t.Sites)), checkIndex("begin", call.Begin, len(t.Events)),
		checkIndex("end", call.End, len(t.Events)))
}
