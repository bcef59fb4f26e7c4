package observer

import (
	"bytes"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// toolFilePattern matches the paths that interpreters, the dynamic linker and libraries try unasked, relative to the directory
// of the checker or to HOME: settings, modules, libraries, and the sources for a traceback. It decides only what the
// surroundings cannot.
var toolFilePattern = regexp.MustCompile(`(^|/)([.<]|__pycache__|glibc-hwcaps)|\.(so[.\d]*|pyc|pyx|pxd|pxi)$|^(tls|haswell|x86_64|avx512_1)(/|$)`)

// resourceNamePattern matches the arguments that are no paths, although a tool may first try to open them: URIs, and special names
// between colons, such as :memory:. It applies to cleaned paths, in which "://" has become ":/".
var resourceNamePattern = regexp.MustCompile(`^(file:|[a-z][a-z\d+.-]*:/|:\w+:$)`)

// nodeManifestName is read by Node.js beside each script, to select the type of the module. Most projects have it.
const nodeManifestName = "package.json"

// recordMissingUserFile handles a path that the checker may mean as one of the user's files, because it runs in another
// directory than they do: one in the directory of the checker or an ancestor, or one relative to the working directory.
func (c *call) recordMissingUserFile(missingPath, requestedPath string, use pathUse) {
	level, name := c.locateNearChecker(missingPath)
	userFiles := c.getSurroundings()
	if !c.isScratchPath(missingPath) && (!userFiles.hasFirstName(FormatAncestor(level), name) || c.isMachinePath(missingPath, name, requestedPath)) {
		return
	}
	commandLine := c.readCommandLine()
	isArgument := slices.Contains(commandLine[1:], requestedPath)
	isCheckerProcess := slices.ContainsFunc(commandLine, func(argument string) bool { return strings.HasPrefix(argument, c.checkerPath) })
	isNamed := isArgument || isCheckerProcess && bytes.Contains(c.program, []byte(path.Base(name)))
	isOpened := use&(opens|executes) != 0
	if name, isRelative := strings.CutPrefix(missingPath, c.workDirectory+"/"); isRelative {
		isUserFile := userFiles.hasFirstName(WorkingDirectoryLocation, name) || userFiles.hasFirstName(FormatAncestor(0), name)
		if isNamed && !path.IsAbs(requestedPath) && (isUserFile || isOpened && !toolFilePattern.MatchString(name) && !resourceNamePattern.MatchString(name)) {
			search := Search{Name: name + " in its working directory" + scratchFileAdvice, IsDemanded: true, MayStemFromImage: true}
			search.FileName = path.Base(name)
			c.addMissingScratchFile(missingPath, use, search)
		}
		return
	}
	search := Search{Name: strings.Repeat("../", level) + name + " beside itself" + scratchFileAdvice, IsDemanded: true, IsIndependentOfImage: true}
	isToolFile := toolFilePattern.MatchString(name) || path.Ext(name) == ".py" || name == nodeManifestName
	var isRecorded bool
	switch isUserFile := userFiles.hasFirstName(FormatAncestor(level), name); {
	case level > 0: // Tools such as Git search the ancestors of their working directory.
		isRecorded = isUserFile && (isArgument || isCheckerProcess)
	case strings.HasPrefix(name, path.Base(c.outputPath)): // The checker can derive the names of its own files from its arguments.
	case isUserFile || userFiles == nil || strings.HasPrefix(name, path.Base(c.checkerPath)): // The checker has another name for the user.
		isToolFile = isToolFile && (!isUserFile || !isCheckerProcess || strings.Contains(name, "/") || name == nodeManifestName)
		isRecorded = isNamed || !isToolFile && (isCheckerProcess || isOpened)
	default: // The user lacks the file too, so it matters only if the checker cannot pass without it.
		search.IsDemanded, search.IsIndependentOfImage, isRecorded = false, false, isNamed
	}
	if isRecorded {
		c.addMissingScratchFile(missingPath, use, search)
	}
}

// isMachinePath reports whether missingPath, which is name below an ancestor of the scratch directories, is meant as it stands, and
// not derived from the path of the checker. Those ancestors also hold the system and installed software.
func (c *call) isMachinePath(missingPath, name, requestedPath string) bool {
	if c.script != nil && !c.hasOpenedScript && c.warmed == nil { // The interpreter searches the ancestors of its own executable.
		return true
	}
	for _, directory := range []string{path.Dir(c.checkerPath), path.Dir(c.workDirectory)} {
		if strings.HasPrefix(requestedPath, directory+"/") {
			return false
		}
	}
	firstName, _, _ := strings.Cut(name, "/")
	ancestor := strings.TrimSuffix(missingPath, name)
	return ancestor == "/" || bytes.Contains(c.program, []byte(requestedPath)) && path.IsAbs(requestedPath) || unix.Access(ancestor+firstName, unix.F_OK) == nil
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
