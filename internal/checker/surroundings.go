package checker

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// SurroundingsFile is the key in trace.Workload.Files of the result of DescribeSurroundings.
const SurroundingsFile = ".crashcut-surroundings"

// variablePrefix precedes the name of an environment variable in that list. The traces of 387dcfa2 also have formerVariablePrefix.
const variablePrefix, formerVariablePrefix = "$", "!"

// generatedNamePattern matches the outputs of crashcut, and the metadata that Python reads in each directory of sys.path.
var generatedNamePattern = regexp.MustCompile(`\.(trace|witness|egg-info|dist-info)$`)

// DescribeSurroundings lists what the checker at checkerPath, whose content is program, would find if the user ran it, but
// not in the sandbox: the names in its directory, and those that it mentions among the names in the ancestors of that, and in the
// working directory. It also has the user's variables that a script names. It has no contents or values, which may be secrets.
func DescribeSurroundings(checkerPath string, program []byte) ([]byte, error) {
	absolutePath, err := filepath.Abs(checkerPath)
	if err != nil {
		return nil, err
	}
	var entries []string
	addDirectory := func(location, directory string) {
		children, listErr := os.ReadDir(directory)
		if !errors.Is(listErr, fs.ErrPermission) && !errors.Is(listErr, fs.ErrNotExist) {
			err = errors.Join(err, listErr)
		}
		for _, child := range children {
			name := child.Name()
			if generatedNamePattern.MatchString(name) || location != observer.FormatAncestor(0) && !mentionsName(program, name) {
				continue
			}
			if child.IsDir() {
				name += "/"
			}
			entries = append(entries, location+name)
		}
	}
	checkerPaths := []string{absolutePath}
	if realPath, err := filepath.EvalSymlinks(absolutePath); err == nil { // A pipe has none.
		checkerPaths = slices.Compact(append(checkerPaths, realPath))
	}
	for _, directory := range checkerPaths {
		for level := 0; directory != "/"; level++ {
			directory = filepath.Dir(directory)
			addDirectory(observer.FormatAncestor(level), directory)
		}
	}
	addDirectory(observer.WorkingDirectoryLocation, ".")
	for _, variable := range os.Environ() {
		if name, value, _ := strings.Cut(variable, "="); !sandbox.IsOwnVariable(name) && readsVariable(program, name, value) {
			entries = append(entries, variablePrefix+name)
		}
	}
	if slices.Sort(entries); err != nil {
		return nil, fmt.Errorf("list the files near the checker: %w", err)
	}
	return invocation.EncodeList(slices.Compact(entries)), nil
}

// mentionsName reports whether program has fileName, or a pattern for its extension.
func mentionsName(program []byte, fileName string) bool {
	extension := filepath.Ext(fileName)
	return bytes.Contains(program, []byte(fileName)) || extension != "" && bytes.Contains(program, []byte("*"+extension))
}

// readsVariable reports whether program is a script that refers to the variable name. A reference
// whose default equals value does not count.
func readsVariable(program []byte, name, value string) bool {
	if !bytes.HasPrefix(program, []byte("#!")) || !bytes.Contains(program, []byte(name)) {
		return false
	}
	for _, format := range []string{"${%s:-%s}", `${%s:-"%s"}`, "${%s-%s}", "${%s:=%s}", `.get("%s", "%s")`, ".get('%s', '%s')"} {
		program = bytes.ReplaceAll(program, fmt.Appendf(nil, format, name, value), nil)
	}
	isMatch, _ := regexp.Match(`[$"'{.]`+regexp.QuoteMeta(name)+`\b`, program) // A name that is no UTF-8 does not match.
	return isMatch
}

// installSurroundings gives the observer the surroundings in the trace of r.Reference, once. It returns an error if one of their variables is unset.
func (r *Runner) installSurroundings() error {
	if r.hasSurroundings || r.Reference.Graph == nil {
		return nil
	}
	r.hasSurroundings = true
	encoded, isKnown := r.Reference.Graph.Trace.Workload.Files[SurroundingsFile]
	if !isKnown {
		return nil
	}
	for _, entry := range invocation.DecodeList(encoded) {
		name := strings.TrimLeft(entry, variablePrefix+formerVariablePrefix)
		if name != entry && !hasVariable(r.variables, name) {
			const format = "%w: it needs the variable %s, which was set at the time of the trace; export it for this command too"
			return fmt.Errorf(format, job.ErrMissingProgram, name)
		}
	}
	return r.directory.WriteFile(observer.SurroundingsPath, encoded, 0o400)
}

func hasVariable(environment []string, name string) bool {
	return slices.ContainsFunc(environment, func(variable string) bool { return strings.HasPrefix(variable, name+"=") })
}
