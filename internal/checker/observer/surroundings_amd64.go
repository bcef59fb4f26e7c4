package observer

import (
	"encoding/binary"
	"os"
	"path"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/invocation"
)

// surroundings holds the type of each name that the user has near the checker, by location and name. It is nil for a trace
// without that list.
type surroundings map[string]map[string]uint8

func readSurroundings(checkerDirectory string) surroundings {
	encoded, err := os.ReadFile(path.Join(checkerDirectory, SurroundingsPath))
	if err != nil {
		return nil
	}
	result := surroundings{}
	for _, entry := range invocation.DecodeList(encoded) {
		location, name, _ := strings.Cut(entry, "/")
		if location += "/"; result[location] == nil {
			result[location] = map[string]uint8{}
		}
		result[location][strings.TrimSuffix(name, "/")] = unix.DT_REG
		if directoryName, isDirectory := strings.CutSuffix(name, "/"); isDirectory {
			result[location][directoryName] = unix.DT_DIR
		}
	}
	return result
}

// hasFirstName reports whether the user has the first name of relativePath at location.
func (s surroundings) hasFirstName(location, relativePath string) bool {
	firstName, _, _ := strings.Cut(relativePath, "/")
	return s[location][firstName] != 0
}

// locateNearChecker returns the level of the nearest ancestor of the checker that contains absolutePath, where its directory has 0,
// and the path from there. That is empty for the ancestor itself.
func (w *workspace) locateNearChecker(absolutePath string) (level int, relativePath string) {
	for directory := path.Dir(w.workDirectory); directory != "/"; directory, level = path.Dir(directory), level+1 {
		if rest, isBelow := strings.CutPrefix(absolutePath+"/", directory+"/"); isBelow {
			return level, strings.TrimSuffix(rest, "/")
		}
	}
	return level, strings.TrimPrefix(absolutePath, "/")
}

// listUserRecords returns a directory record for each name that the scratch directory at directoryPath lacks, and its counterpart
// has for the user. A checker that uses such a name then fails to look it up.
func (e *execution) listUserRecords(directoryPath string) (records [][]byte) {
	const lengthOffset, typeOffset, nameOffset = unsafe.Offsetof(unix.Dirent{}.Reclen), unsafe.Offsetof(unix.Dirent{}.Type), unsafe.Offsetof(unix.Dirent{}.Name)
	const alignment, inodeNumber = 8, 1
	level, relativePath := e.locateNearChecker(directoryPath)
	if relativePath != "" || !e.isScratchPath(directoryPath) {
		return nil
	}
	for name, fileType := range e.getSurroundings()[FormatAncestor(level)] {
		if _, err := os.Lstat(path.Join(directoryPath, name)); !os.IsNotExist(err) {
			continue
		}
		record := make([]byte, (int(nameOffset)+len(name))/alignment*alignment+alignment)
		binary.NativeEndian.PutUint64(record, inodeNumber)
		binary.NativeEndian.PutUint16(record[lengthOffset:], uint16(len(record)))
		record[typeOffset] = fileType
		copy(record[nameOffset:], name)
		records = append(records, record)
	}
	return records
}
