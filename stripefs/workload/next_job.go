package workload

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// ObservationCall is the name of the traced call that holds what the next job has found at Path. For a file, Offset is the
// size, and Data the first observedLength bytes; or else NewPath is the error of reading them.
const ObservationCall = "observe"

const observedLength = 16 << 20

// nextJobAttemptCount lets a file system report an earlier loss to the next job, but not forever.
const nextJobAttemptCount = 3

// nextJobData covers two pages.
var nextJobData = []byte(strings.Repeat("next job ", 500))

// fileTree maps the paths of a file system to their entries.
type fileTree map[string]stripefs.Entry

// ObserveFiles is a record.Job.RunNextJob that only reads, for a program whose check would reject further changes.
func ObserveFiles(rank record.Rank, _ []record.Call) error {
	return observeTree(stripefs.NewSession(rank))
}

// runNextJob reads all files, repeats the failed changes of names, rewrites the changed files, and saves one more step of each checkpoint.
func runNextJob(rank record.Rank, earlierCalls []record.Call) error {
	session := stripefs.NewSession(rank)
	var err error
	// A lookup of the names of a failed rename would complete that, and so release its other locks too.
	if slices.ContainsFunc(earlierCalls, func(call record.Call) bool { return call.Name == trace.FailedPrefix+"rename" }) {
		err = repeatStep(func() error { return moveNewDirectory(session) })
	}
	if err == nil {
		err = observeTree(session)
	}
	var steps []func() error
	changedPaths, nextSteps := map[string]bool{}, map[string]int64{}
	for _, call := range earlierCalls {
		switch name := strings.TrimPrefix(call.Name, trace.FailedPrefix); {
		case name == "checkpoint":
			nextSteps[call.Path] = max(nextSteps[call.Path], call.Offset+1)
		case call.Begin == trace.None || call.Parent != trace.None:
		case name == "create" || name == "write" || name == "truncate":
			changedPaths[call.Path] = true
		case call.HasFailed():
			steps = append(steps, func() error { return repeatNameChange(session, name, call) })
		}
	}
	for _, filePath := range slices.Sorted(maps.Keys(changedPaths)) {
		isInCheckpoint := func(directory string) bool {
			return strings.HasPrefix(filePath, directory+"/") || strings.HasPrefix(directory+"/", filePath+"/")
		}
		if !slices.ContainsFunc(slices.Collect(maps.Keys(nextSteps)), isInCheckpoint) {
			steps = append(steps, func() error { return rewriteFile(session, filePath) })
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(nextSteps)) {
		options := checkpoint.Options{Directory: directory, Step: nextSteps[directory], Layout: checkpoint.FilePerRank, Keep: defaultKeep}
		steps = append(steps, func() error { return saveNextStep(session, &options) })
	}
	for index := 0; err == nil && index < len(steps); index++ {
		err = repeatStep(steps[index])
	}
	return err
}

// saveNextStep saves a step after options.Step and all committed ones, unless the program has put a file at the directory's path.
func saveNextStep(session *stripefs.Session, options *checkpoint.Options) error {
	entry, err := session.GetClient().LookupPath(options.Directory)
	if entry.Kind == disk.File || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG) {
		return nil
	}
	// The program may have moved another checkpoint here. Save reports any error of the manifest.
	if latest, _ := checkpoint.FindLatest(session.GetClient(), options.Directory); latest != nil {
		options.Step = max(options.Step, latest.Number)
	}
	options.Step++
	return checkpoint.Save(session, nextJobData, *options)
}

func repeatStep(step func() error) error {
	err := step()
	for attemptCount := 1; err != nil && !errors.Is(err, syscall.ETIMEDOUT) && attemptCount < nextJobAttemptCount; attemptCount++ {
		err = step()
	}
	return err
}

// moveNewDirectory takes the locks of a move, on names that the first job has not used.
func moveNewDirectory(session *stripefs.Session) error {
	const parent, source = "/next job", "/next job source"
	return errors.Join(ignoreRefusal(session.Mkdir(parent)), ignoreRefusal(session.Mkdir(source)), ignoreRefusal(session.Rename(source, parent+source)))
}

// ignoreRefusal returns nil if err follows from the names that exist.
func ignoreRefusal(err error) error {
	errno, _ := errors.AsType[syscall.Errno](err)
	if slices.Contains([]syscall.Errno{
		syscall.ENOENT, syscall.EEXIST, syscall.ENOTEMPTY, syscall.ENOTDIR, syscall.EISDIR, syscall.EINVAL, syscall.ENAMETOOLONG, syscall.EBUSY,
	}, errno) {
		return nil
	}
	return err
}

func repeatNameChange(session *stripefs.Session, name string, call record.Call) (err error) {
	switch name {
	case "mkdir":
		err = session.Mkdir(call.Path)
	case "rmdir":
		err = session.Rmdir(call.Path)
	case "unlink":
		err = session.Unlink(call.Path)
	case "rename":
		if err = session.Rename(call.Path, call.NewPath); err == nil {
			err = session.SyncDirectory(path.Dir(call.NewPath))
		}
	default:
		return nil
	}
	if err == nil {
		err = session.SyncDirectory(path.Dir(call.Path))
	}
	return ignoreRefusal(err)
}

func rewriteFile(session *stripefs.Session, filePath string) error {
	file, err := session.Create(filePath, stripefs.GetDefaultLayout())
	if err != nil {
		parent, _ := session.GetClient().LookupPath(path.Dir(filePath))
		if parent.Kind != disk.Directory || errors.Is(err, syscall.EISDIR) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENAMETOOLONG) {
			return ignoreRefusal(err)
		}
		return err
	}
	return errors.Join(file.WriteAt(nextJobData, trace.PageSize), file.Sync(), file.Close(), session.SyncDirectory(path.Dir(filePath)))
}

// observeTree lists the names until they are stable, because a look-up can complete an interrupted call.
func observeTree(session *stripefs.Session) error {
	var tree fileTree
	for previous := fileTree(nil); previous == nil || !maps.Equal(previous, tree); {
		previous, tree = tree, fileTree{}
		if err := tree.addEntry(session.GetClient(), "/", stripefs.GetRootEntry()); err != nil {
			return err
		}
	}
	for _, entryPath := range slices.Backward(slices.Sorted(maps.Keys(tree))) {
		entry := tree[entryPath]
		call := record.Call{Name: ObservationCall, Path: entryPath, FileID: uint64(entry.ID), DirectoryID: uint64(tree[path.Dir(entryPath)].ID)}
		_ = session.TraceCall(call, func(call *record.Call) error {
			if err := readContent(session.GetClient(), entry, call); err != nil {
				call.NewPath = fmt.Sprintf("the error %q", err)
			}
			return nil
		})
	}
	return nil
}

func readContent(client *stripefs.Client, entry stripefs.Entry, call *record.Call) (err error) {
	if entry.Kind != disk.File {
		return nil
	}
	if call.Data, err = client.ReadAll(entry, 0, observedLength); len(call.Data) == observedLength {
		call.Offset, err = client.GetSize(entry)
	} else {
		call.Offset = int64(len(call.Data))
	}
	return err
}

func (t fileTree) addEntry(client *stripefs.Client, entryPath string, entry stripefs.Entry) error {
	if entry.Kind == disk.Absent {
		return fmt.Errorf("%s is listed, but does not exist", entryPath)
	}
	if t[entryPath] = entry; entry.Kind != disk.Directory {
		return nil
	}
	names, err := client.ListPath(entryPath)
	for index := 0; err == nil && index < len(names); index++ {
		childPath := path.Join(entryPath, names[index])
		var child stripefs.Entry
		if child, err = client.Lookup(entry.ID, names[index]); err != nil { // Only LookupPath waits for a lock.
			child, err = client.LookupPath(childPath)
		}
		if err == nil {
			err = t.addEntry(client, childPath, child)
		}
	}
	return err
}
