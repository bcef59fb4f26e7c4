package finding

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
)

// variablePart matches what differs between the ranks, steps and runs of one program: hashes with
// their fan-out directory, UUIDs and numbers.
var variablePart = regexp.MustCompile(`(?:\b[0-9a-f]{2}/)?\b[0-9a-f]{8,}(?:-[0-9a-f]{4,})*\b|` + numbered.Pattern)

// fortranUnitPrefix precedes a unit number, which identifies the purpose of a file and not a rank or a step.
const fortranUnitPrefix = "fort."

// GetPathPattern returns filePath with an asterisk for each number and hash.
func GetPathPattern(filePath string) string {
	return replaceVariableParts(filePath, func(string, string) bool { return false })
}

// replaceVariableParts replaces each number and hash unless isConstant accepts it with the preceding part of its component.
func replaceVariableParts(filePath string, isConstant func(prefix, part string) bool) string {
	if extension := path.Ext(filePath); slices.Contains([]string{".h5", ".hdf5", ".nc4"}, extension) {
		return replaceVariableParts(strings.TrimSuffix(filePath, extension), isConstant) + extension
	}
	for _, span := range slices.Backward(variablePart.FindAllStringIndex(filePath, -1)) {
		if !isConstant(getComponentPrefix(filePath, span[0]), filePath[span[0]:span[1]]) {
			filePath = filePath[:span[0]] + "*" + filePath[span[1]:]
		}
	}
	return filePath
}

// getComponentPrefix returns the part of filePath between end and the preceding slash.
func getComponentPrefix(filePath string, end int) string {
	return filePath[strings.LastIndexByte(filePath[:end], '/')+1 : end]
}

// constantNames holds each prefix of a path component that ends in a number and occurs in a string literal of a script.
type constantNames map[string]bool

func findConstantNames(t *trace.Trace) constantNames {
	return parseConstantNames(sourcetext.ParseWorkload(t.Workload).ListReachableStrings("run"))
}

func parseConstantNames(literals []string) constantNames {
	names := constantNames{}
	for _, literal := range literals {
		for _, span := range variablePart.FindAllStringIndex(literal, -1) {
			if span[0] > 0 {
				names[getComponentPrefix(literal, span[0])+literal[span[0]:span[1]]] = true
			}
		}
	}
	return names
}

// getPattern is GetPathPattern, except that it keeps the numbers that the program does not compute.
func (n constantNames) getPattern(filePath string) string {
	return replaceVariableParts(filePath, func(prefix, part string) bool { return prefix == fortranUnitPrefix || n[prefix+part] })
}
