package input

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// sniffedByteCount is the length of the prefix by which a file is recognized as an input.
const sniffedByteCount = 64 << 10

var (
	// inputContent matches a binary trace and a workload, and jsonLinesHeader the first line of a JSON Lines trace.
	inputContent    = regexp.MustCompile(`\ACRASHCUT|(?m)^\x{FEFF}?def run\(io\b`)
	jsonLinesHeader = regexp.MustCompile(`\A[\s\x{FEFF}]*\{.*"format"\s*:\s*"crashcut-trace"`)
	// ignoredFileName matches the backup, swap and lock files of editors, the "._" files of macOS, documents and witnesses.
	ignoredFileName = regexp.MustCompile(`^(\._|\.?#)|(~|\.(sw[a-p]|bak|orig|md|html|witness))$`)
)

func hasInputExtension(path string) bool {
	return getExtension(path) == WorkloadExtension || getExtension(path) == TraceExtension
}

// matchesContent reports whether path is a regular file whose first bytes match pattern.
func matchesContent(path string, pattern *regexp.Regexp) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	prefix, _ := io.ReadAll(io.LimitReader(file, sniffedByteCount)) // An unreadable file matches nothing.
	return pattern.Match(prefix)
}

// DescribeSkippedFiles returns a message for each entry of the directories in arguments that looks like an input,
// or holds inputs, and that ListSources omits.
func DescribeSkippedFiles(arguments []string) (messages []string) {
	isArgument := map[string]bool{}
	for _, argument := range arguments {
		isArgument[filepath.Clean(argument)] = true
	}
	for _, argument := range arguments {
		entries, _ := os.ReadDir(argument) // ListSources reports an invalid argument.
		for _, entry := range entries {
			path := filepath.Join(argument, entry.Name())
			if reason := explainSkip(path, isArgument); reason != "" {
				messages = append(messages, path+" was skipped: "+reason)
			}
		}
	}
	return messages
}

func explainSkip(path string, isArgument map[string]bool) string {
	info, err := os.Stat(path)
	switch name := filepath.Base(path); {
	case err != nil || isArgument[path] || ignoredFileName.MatchString(name):
	case info.IsDir():
		if !strings.HasPrefix(name, ".") && containsInput(path, isArgument) {
			return "a subdirectory with inputs must be named as an INPUT itself"
		}
	case hasInputExtension(path):
		if strings.HasPrefix(name, ".") {
			return "a hidden file must be named as an INPUT itself"
		}
	case matchesContent(path, inputContent):
		return "the name of an input must end in " + WorkloadExtension + " or " + TraceExtension
	}
	return ""
}

// containsInput reports whether the tree at directory has a workload or a trace that no argument names.
func containsInput(directory string, isArgument map[string]bool) (isFound bool) {
	_ = fs.WalkDir(os.DirFS(directory), ".", func(name string, _ fs.DirEntry, _ error) error { // It skips what is unreadable.
		path := filepath.Join(directory, name)
		isFound = hasInputExtension(path) && !isArgument[path] && !isArgument[filepath.Dir(path)] && matchesContent(path, inputContent)
		if isFound {
			return fs.SkipAll
		}
		return nil
	})
	return isFound
}
