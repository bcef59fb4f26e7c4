package observer

import (
	"bytes"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

// toolFilePattern matches the paths that interpreters, the dynamic linker and libraries try unasked, relative to the directory
// of the checker or to HOME: settings, modules, libraries, and the sources for a traceback.
var toolFilePattern = regexp.MustCompile(`(^|/)([.<]|__pycache__|glibc-hwcaps)|\.(so[.\d]*|pyc|pyx|pxd|pxi)$|^(tls|haswell|x86_64|avx512_1)(/|$)`)

// recordMissingScratchFile handles a path that the checker may mean as one of the user's files, because it runs in another
// directory than they do: one beside the checker, or one relative to the working directory.
func (c *call) recordMissingScratchFile(missingPath, requestedPath string, use pathUse) {
	commandLine := c.readCommandLine()
	isArgument := slices.Contains(commandLine[1:], requestedPath)
	isCheckerProcess := slices.ContainsFunc(commandLine, func(argument string) bool { return strings.HasPrefix(argument, c.checkerPath) })
	if name, isRelative := strings.CutPrefix(missingPath, c.workDirectory+"/"); isRelative {
		isNamed := isArgument || isCheckerProcess && bytes.Contains(c.program, []byte(path.Base(name)))
		if use&(opens|executes) != 0 && isNamed && !path.IsAbs(requestedPath) && !toolFilePattern.MatchString(name) {
			search := Search{Name: name + " in its working directory" + scratchFileAdvice, IsDemanded: true, MayStemFromImage: true}
			search.FileName = path.Base(name)
			c.addMissingScratchFile(missingPath, use, search)
		}
		return
	}
	name, isBeside := strings.CutPrefix(missingPath, path.Dir(c.workDirectory)+"/")
	// The checker can derive the names of its own files from its arguments. Python tries each source file of a traceback here.
	isDerived := strings.HasPrefix(name, path.Base(c.outputPath)) || path.Ext(name) == ".py" && !isArgument
	if isBeside && !isDerived && !toolFilePattern.MatchString(name) && (isArgument || isCheckerProcess || use&(opens|executes) != 0) {
		c.addMissingScratchFile(missingPath, use, Search{Name: name + " beside itself" + scratchFileAdvice, IsDemanded: true, IsIndependentOfImage: true})
	}
}

func (c *call) addMissingScratchFile(missingPath string, use pathUse, search Search) {
	if _, isKnown := c.missingScratchFiles[missingPath]; !isKnown && use&opens == 0 {
		c.owner.searchedScratchPath = missingPath
	}
	c.missingScratchFiles[missingPath] = search
}

// completeProgramSearch discards the miss of a program in a scratch directory if a later directory of PATH has it at foundPath.
func (c *call) completeProgramSearch(foundPath string, use pathUse) {
	if use&opens == 0 && path.Base(foundPath) == path.Base(c.owner.searchedScratchPath) && c.isProgramDirectory(path.Dir(foundPath)) {
		delete(c.missingScratchFiles, c.owner.searchedScratchPath)
		c.owner.searchedScratchPath = ""
	}
}

func (c *call) isProgramDirectory(directory string) bool {
	return strings.HasSuffix(directory, "bin") || slices.Contains(c.searchPath, directory)
}

const scratchFileAdvice = " (a trace has only the checker; use an absolute path, and pass it as --sandbox-read)"

// recordScratchSearches moves those m.missingScratchFiles to m.searches that are not in createdPaths.
func (m *machineEvidence) recordScratchSearches(createdPaths pathSet) {
	for _, missingPath := range slices.Sorted(maps.Keys(m.missingScratchFiles)) {
		if !createdPaths.containsPath(missingPath) {
			m.searches = append(slices.Clip(m.searches), m.missingScratchFiles[missingPath])
		}
	}
	clear(m.missingScratchFiles)
}

// recordModuleSearch handles the paths with which a Python interpreter reports an import that has failed.
func (m *machineEvidence) recordModuleSearch(filePath string) {
	directory, module := path.Split(filePath)
	search := Search{Name: "the Python module " + module}
	switch directory {
	case SearchedModulePrefix:
		search.IsIndependentOfImage = true
	case LostModulePrefix:
		search.IsDemanded, search.MayStemFromImage = true, true
	case SearchedLostModulePrefix:
		search.MayStemFromImage = true
	default:
		return
	}
	m.searches = append(slices.Clip(m.searches), search)
}
