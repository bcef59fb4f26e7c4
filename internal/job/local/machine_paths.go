package local

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/durable"
)

// pathLog is the stored list of the machine's paths that the checker of one job has looked up. The job's results stay valid as
// long as all those paths have the same status. The file has the epoch as its first JSON value, and then a pathStatus per line.
type pathLog struct {
	path string
	// epoch is part of the key of each result. It changes when the log starts anew.
	epoch string

	mutex    sync.Mutex
	isListed map[string]bool
}

type pathStatus struct {
	// Path is not a string, because JSON would replace its bytes that are not UTF-8.
	Path   []byte
	Status string
}

// describePath returns a text that changes whenever the file or directory at absolutePath does.
func describePath(absolutePath string) string {
	var status unix.Stat_t
	if err := unix.Stat(absolutePath, &status); err != nil {
		return err.Error()
	}
	return fmt.Sprint(status.Ino, status.Size, status.Mtim, status.Ctim)
}

// openPathLog continues the log at path if it is intact and all its paths are unchanged, and otherwise replaces it.
func openPathLog(path string) (*pathLog, error) {
	log := &pathLog{path: path, isListed: map[string]bool{}}
	if log.loadUnchangedPaths() {
		return log, nil
	}
	clear(log.isListed)
	log.epoch = rand.Text()
	return log, durable.WriteFile(path, fmt.Appendf(nil, "%q\n", log.epoch))
}

func (l *pathLog) loadUnchangedPaths() bool {
	data, err := os.ReadFile(l.path)
	decoder := json.NewDecoder(bytes.NewReader(data))
	if err != nil || decoder.Decode(&l.epoch) != nil {
		return false
	}
	for decoder.More() {
		var entry pathStatus
		if decoder.Decode(&entry) != nil || describePath(string(entry.Path)) != entry.Status {
			return false
		}
		l.isListed[string(entry.Path)] = true
	}
	return true
}

// addPaths is a job.PathRecorder.
func (l *pathLog) addPaths(absolutePaths []string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var lines bytes.Buffer
	for _, absolutePath := range absolutePaths {
		if !l.isListed[absolutePath] {
			_ = json.NewEncoder(&lines).Encode(pathStatus{[]byte(absolutePath), describePath(absolutePath)}) // It cannot fail for this type.
		}
	}
	if lines.Len() == 0 {
		return nil
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = lines.WriteTo(file)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	for _, absolutePath := range absolutePaths {
		l.isListed[absolutePath] = true
	}
	return nil
}
