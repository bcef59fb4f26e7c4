package oracle

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"
	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
)

// maximumNameLength is that of one component of a path.
const maximumNameLength = 255

// sequentialModel predicts the results of the calls of a single client. The classes judge the script's restart on such results,
// so they hold for a build only while it agrees.
type sequentialModel struct {
	root    *modelObject
	objects map[uint64]*modelObject
	// lastRead is the file of the last read through a handle.
	lastRead *modelObject
	// hasDeviated means that the build has refused a valid call, or has accepted an invalid one. Nothing is predicted after that.
	hasDeviated bool
	// mayUseClosedHandle means that the file of the refused call has both open and closed handles, which its record does not tell apart.
	mayUseClosedHandle bool
	// refusedCallName is that of the last call, if its refusal has set hasDeviated. A record has no read length and no invalid layout.
	refusedCallName string
	// wrongRead is the failure for the first read with another result.
	wrongRead error
}

type modelObject struct {
	// children is nil for a file.
	children map[string]*modelObject
	content  fileContent
	// hasUnknownData means that only the size of content is valid.
	hasUnknownData  bool
	isRemoved       bool
	handleCount     int
	hasClosedHandle bool
}

func (o *modelObject) isFile() bool      { return o != nil && o.children == nil }
func (o *modelObject) isDirectory() bool { return o != nil && o.children != nil }

// newSequentialModel returns the model of s, whose files have the given sizes.
func newSequentialModel(s *snapshot, sizes map[string]int64) *sequentialModel {
	m := &sequentialModel{root: &modelObject{children: map[string]*modelObject{}}, objects: map[uint64]*modelObject{}}
	for _, name := range slices.Sorted(maps.Keys(s.entries)) {
		if name == "/" {
			continue
		}
		added := m.addObject(name, uint64(s.entries[name].ID), s.entries[name].Kind == disk.Directory)
		if content := s.contents[name]; content != nil {
			added.content = fileContent{content.size, slices.Clone(content.extents)}
		} else {
			added.content.size, added.hasUnknownData = int(sizes[name]), true
		}
	}
	return m
}

// findObject returns nil if nothing has the path name.
func (m *sequentialModel) findObject(name string) *modelObject {
	if !path.IsAbs(name) || len(name) > workload.MaximumPathLength {
		return nil
	}
	found := m.root
	for component := range strings.SplitSeq(path.Clean(name), "/") {
		if component != "" && found != nil {
			found = found.children[component]
		}
	}
	return found
}

func (m *sequentialModel) addObject(name string, id uint64, isDirectory bool) *modelObject {
	added := new(modelObject)
	if isDirectory {
		added.children = map[string]*modelObject{}
	}
	m.objects[id] = added
	m.setName(name, added)
	return added
}

// setName removes the name if named is nil.
func (m *sequentialModel) setName(name string, named *modelObject) {
	if parent := m.findObject(path.Dir(name)); named == nil {
		delete(parent.children, path.Base(name))
	} else {
		parent.children[path.Base(name)] = named
	}
}

// acceptsName reports whether an object can get the path name.
func (m *sequentialModel) acceptsName(name string) bool {
	isWellFormed := len(name) <= workload.MaximumPathLength && len(path.Base(name)) <= maximumNameLength && !strings.Contains(name, "\x00")
	return isWellFormed && name != "/" && m.findObject(path.Dir(name)).isDirectory()
}

// predictSuccess reports whether call is valid. isKnown is false for the calls of a library, whose children are predicted instead,
// and for those on a removed file.
func (m *sequentialModel) predictSuccess(call *record.Call) (isValid, isKnown bool) {
	named := m.findObject(call.Path)
	switch call.Name {
	case "mkdir":
		return m.acceptsName(call.Path) && named == nil, true
	case "create":
		return m.acceptsName(call.Path) && !named.isDirectory(), true
	case "open", "unlink":
		return named.isFile(), true
	case "rmdir":
		return named.isDirectory() && named != m.root && len(named.children) == 0, true
	case "syncfs":
		return true, true
	case "fsync_dir":
		return named.isDirectory(), true
	case "rename":
		replaced := m.findObject(call.NewPath)
		canReplace := replaced == nil || replaced.isFile() == named.isFile() && len(replaced.children) == 0
		return named != nil && m.acceptsName(call.NewPath) && (replaced == named || canReplace && !containsPath(call.Path, call.NewPath)), true
	case "write", "read", "truncate", "fsync", "sync_range", "close":
		file := m.objects[call.FileID]
		isInRange := call.Offset >= 0 && call.Offset <= stripefs.MaximumFileSize-int64(len(call.Data))
		return file.isFile() && file.handleCount > 0 && isInRange, file == nil || !file.isRemoved && isInRange
	}
	return false, false
}

// addCall follows the end of call.
func (m *sequentialModel) addCall(call *record.Call, isSuccessful bool) {
	m.refusedCallName = ""
	if isValid, isKnown := m.predictSuccess(call); isKnown && isValid != isSuccessful && !m.hasDeviated {
		file := m.objects[call.FileID]
		m.hasDeviated, m.mayUseClosedHandle = true, isValid && file != nil && file.hasClosedHandle
		if isValid {
			m.refusedCallName, m.lastRead = call.Name, file
		}
	}
	if m.hasDeviated || !isSuccessful {
		return
	}
	named, file := m.findObject(call.Path), m.objects[call.FileID]
	switch call.Name {
	case "mkdir":
		m.addObject(call.Path, call.FileID, true)
	case "create":
		if named == nil {
			named = m.addObject(call.Path, call.FileID, false)
		}
		named.content, named.hasUnknownData = fileContent{}, false
		named.handleCount++
	case "open":
		named.handleCount++
	case "close":
		file.handleCount--
		file.hasClosedHandle = true
	case "unlink", "rmdir":
		named.isRemoved = true
		m.setName(call.Path, nil)
	case "rename":
		if replaced := m.findObject(call.NewPath); replaced != nil && replaced != named {
			replaced.isRemoved = true
		}
		m.setName(call.Path, nil)
		m.setName(call.NewPath, named)
	case "write":
		if len(call.Data) > 0 {
			file.content.writeRange(int(call.Offset), call.Data)
		}
	case "truncate":
		file.content.setSize(int(call.Offset))
	case "read":
		m.lastRead = file
	}
}

// noteRefusal follows each io.attempt that returns text.
func (m *sequentialModel) noteRefusal(text string) {
	if m.mayUseClosedHandle && text == syscall.EBADF.Error() {
		m.hasDeviated = false
	}
	m.mayUseClosedHandle = false
}

// noteInvalidLayout follows each create of the script's restart that the build must refuse for its layout.
func (m *sequentialModel) noteInvalidLayout(isSuccessful bool) {
	m.hasDeviated = isSuccessful || m.hasDeviated && m.refusedCallName != "create"
	m.refusedCallName = ""
}

// compareRead follows each read of the script's restart.
func (m *sequentialModel) compareRead(read workload.RestartRead) {
	if m.refusedCallName == "read" && read.Name == "read" {
		if expected, _ := predictRead(read, m.lastRead); expected == nil { // Its length is invalid.
			m.hasDeviated = false
		}
	}
	m.refusedCallName = ""
	m.compareReadIn(workload.RestartName, read)
}

func (m *sequentialModel) compareReadIn(functionName string, read workload.RestartRead) {
	if m.hasDeviated || m.wrongRead != nil {
		return
	}
	named := m.findObject(read.Path)
	if read.Name == "read" {
		if named = m.lastRead; read.Err != nil || named.isRemoved { // addCall has predicted the error.
			return
		}
	}
	expected, method := predictRead(read, named)
	switch {
	case read.Err != nil:
		m.hasDeviated = expected != nil && (read.Name != "exists" || m.acceptsName(workload.CleanPath(read.Path)))
	case expected == nil:
		m.hasDeviated = true
	case !isSameResult(read.Result, expected, named):
		description := fmt.Sprintf("%s from io.%s in %s", describeResult(expected), read.Name, functionName)
		m.wrongRead = attributeError(newFailure(damageWrongRead, read.Path, description, describeResult(read.Result)), method)
	}
}

// predictRead returns the result of read on named, or nil for an error, and the method of stripefs.Client that gives it.
func predictRead(read workload.RestartRead, named *modelObject) (expected starlark.Value, method any) {
	switch {
	case read.Name == "exists":
		return starlark.Bool(named != nil), (*stripefs.Client).LookupPath
	case read.Name == "list_dir" && named.isDirectory():
		var names []starlark.Value
		for _, name := range slices.Sorted(maps.Keys(named.children)) {
			names = append(names, starlark.String(name))
		}
		return starlark.NewList(names), (*stripefs.Client).ListPath
	case read.Name == "list_dir" || !named.isFile() || read.Offset < 0 || read.Name == "read" && read.Length < 0:
		return nil, nil
	case read.Name == "size":
		return starlark.MakeInt(named.content.size), (*stripefs.Client).GetSize
	}
	offset := min(int(read.Offset), named.content.size)
	length := named.content.size - offset
	if read.Length >= 0 {
		length = min(length, int(read.Length))
	}
	if length > stripefs.MaximumReadSize {
		return nil, nil
	}
	data := named.content.getRange(offset, length)
	if actual, isData := read.Result.(starlark.Bytes); isData && data.EqualsBytes(viewBytes(string(actual))) {
		return actual, (*stripefs.Client).ReadAll // It saves assembling the same bytes.
	}
	return starlark.Bytes(viewString(data.GetBytes())), (*stripefs.Client).ReadAll
}

func isSameResult(actual, expected starlark.Value, named *modelObject) bool {
	if _, isData := expected.(starlark.Bytes); isData && named.hasUnknownData {
		return starlark.Len(actual) == starlark.Len(expected)
	}
	isEqual, _ := starlark.Equal(actual, expected)
	return isEqual
}

func describeResult(result starlark.Value) string {
	if data, isData := result.(starlark.Bytes); isData {
		return fmt.Sprintf("%d bytes with the hash %016x", len(data), xxh3.HashString(string(data)))
	}
	return fmt.Sprintf("%.200s", result.String())
}
