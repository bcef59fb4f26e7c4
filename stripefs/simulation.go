package stripefs

import (
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/instrument"
)

// simulation replaces the servers of a Session by a fsview.Simulator.
type simulation struct {
	simulate fsview.Simulator
	// paths holds the arguments of Client.LookupPath. The ID of its result is 1 more than the index.
	paths []string
	// createdFile lets sync_range tell whether it leaves nothing of its file unsynced.
	createdFile createdFile
}

// NewSimulatedSession returns a session whose calls go to simulate. Any that it cannot serve sends its requests through rank.
func NewSimulatedSession(rank instrument.Rank, simulate fsview.Simulator) *Session {
	s := NewSession(rank)
	s.client.simulation = &simulation{simulate: simulate}
	return s
}

// simulatedCallNames are the calls of Session and File that a simulation serves.
var simulatedCallNames = []string{
	"close", "create", "fsync", "fsync_dir", "mkdir", "open", "rename", "rmdir", "sync_range", "truncate", "unlink", "write",
}

func (s *simulation) servesCall(name string) bool {
	return s != nil && slices.Contains(simulatedCallNames, name)
}

func (s *simulation) performCall(details *instrument.Call) error {
	call := fsview.SimulatedCall{
		Name: details.Name, Path: details.Path, NewPath: details.NewPath, Handle: int(details.FileID),
		Offset: details.Offset, Data: string(details.Data),
	}
	if call.Name == "sync_range" {
		if err := checkRange(details.Offset, int(details.Length)); err != nil {
			return wrapPathError(details.Name, details.Path, err)
		}
		// The simulator syncs only whole files. An empty read promises nothing, and has the errors of the handle.
		if call.Name = "read"; s.createdFile.addRangeSync(details) {
			call.Name = "fsync"
		}
	}
	err := s.simulate(call).Err
	if err == nil {
		s.createdFile.addCall(details)
	}
	return wrapPathError(details.Name, details.Path, err)
}

func (s *simulation) lookUpPath(name string) (Entry, error) {
	result := s.simulate(fsview.SimulatedCall{Name: "lookup", Path: name})
	if result.Kind == disk.Absent {
		return Entry{}, wrapPathError("lookup", name, result.Err)
	}
	if !slices.Contains(s.paths, name) {
		s.paths = append(s.paths, name)
	}
	return Entry{ID: ID(1 + slices.Index(s.paths, name)), Kind: result.Kind, Layout: GetDefaultLayout()}, nil
}

func (s *simulation) listPath(name string) ([]string, error) {
	result := s.simulate(fsview.SimulatedCall{Name: "list_dir", Path: name})
	return slices.Clone(result.Names), wrapPathError("list_dir", name, result.Err)
}

// readHandle is File.ReadAt.
func (s *simulation) readHandle(handle uint64, offset, length int64) ([]byte, error) {
	result := s.simulate(fsview.SimulatedCall{Name: "read", Handle: int(handle), Offset: offset, Length: length})
	return []byte(result.Data), result.Err
}

// knowsEntry reports whether file is a result of lookUpPath. A request for any other goes to the servers.
func (s *simulation) knowsEntry(file ID) bool {
	return s != nil && file > 0 && file <= ID(len(s.paths))
}

// getSize answers opGetSize.
func (s *simulation) getSize(file ID) (*response, error) {
	result := s.simulate(fsview.SimulatedCall{Name: "size", Path: s.paths[file-1]})
	return &response{Size: result.Size}, result.Err
}

func (s *simulation) readFile(file Entry, offset, length int64) ([]byte, error) {
	result := s.simulate(fsview.SimulatedCall{Name: "read_file", Path: s.paths[file.ID-1], Offset: offset, Length: length})
	return []byte(result.Data), result.Err
}
