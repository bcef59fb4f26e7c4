package finding

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
)

// The results of these methods of io can have the names of files.
var listingMethod, readingMethod = regexp.MustCompile(`\b(?:list_dir|for_each_name)\b`), regexp.MustCompile(`\bread(?:_file)?\b`)

// caseMethod matches a method of a string that changes the case of its letters, and hexadecimalField a field of the operator %.
var caseMethod, hexadecimalField = regexp.MustCompile(`\b(?:lower|upper|title|capitalize)\b`), regexp.MustCompile(`%(?:\(\w*\))?[xX]`)

// fragmentSeparator matches a slash, a number, or a field of the operator % or of the method format.
var fragmentSeparator = regexp.MustCompile(`/|\d+|%(?:\(\w*\))?[a-zA-Z]|\{[^{}]*\}`)

// nameMatcher bounds the names that the check and the restart of a script can look for.
//
// Those functions can take a name from a listing or from a file, and then follow the script to its new name. Otherwise
// they build it from their literals and from numbers, or they compare a part of a listed name with a literal.
type nameMatcher struct {
	// fragments are the sorted parts of their literals, and digits those of the numbers that they can format.
	fragments                           []string
	digits                              string
	listsNames, readsNames, changesCase bool
}

func newNameMatcher(workload trace.Workload) nameMatcher {
	script := sourcetext.ParseWorkload(workload)
	code := script.FormatUndocumentedCode("check", "restart")
	m := nameMatcher{digits: "0123456789", listsNames: listingMethod.MatchString(code), changesCase: caseMethod.MatchString(code)}
	m.readsNames = m.listsNames || readingMethod.MatchString(code)
	for _, literal := range slices.Concat(script.ListReachableStrings("check", "restart"), script.ListReachableBytes("check", "restart")) {
		if m.fragments = append(m.fragments, fragmentSeparator.Split(literal, -1)...); hexadecimalField.MatchString(literal) {
			m.digits = "0123456789abcdefABCDEF"
		}
	}
	m.fragments = slices.DeleteFunc(sortDistinct(m.fragments), func(fragment string) bool { return fragment == "" })
	return m
}

// canLookFor reports whether the functions can name filePath, or select it from a listing that has newNames in its place.
func (m nameMatcher) canLookFor(filePath string, newNames []string) bool {
	name := path.Base(filePath)
	isReachable := m.readsNames || !slices.ContainsFunc(strings.Split(path.Dir(filePath), "/"), func(part string) bool { return !m.canBuild(part) })
	return isReachable && (m.canBuild(name) || m.listsNames && m.canDistinguish(name, newNames, strings.HasPrefix, strings.HasSuffix, strings.Contains))
}

// canBuild reports whether name is a concatenation of fragments and digits.
func (m nameMatcher) canBuild(name string) bool {
	isReached := make([]bool, len(name)+1)
	isReached[0] = true
	for start := range len(name) {
		if !isReached[start] {
			continue
		}
		isReached[start+1] = isReached[start+1] || strings.IndexByte(m.digits, name[start]) >= 0
		for _, fragment := range m.fragments {
			if part := name[start:min(len(name), start+len(fragment))]; part == fragment || m.changesCase && strings.EqualFold(part, fragment) {
				isReached[start+len(part)] = true
			}
		}
	}
	return isReached[len(name)]
}

// canDistinguish reports whether one of tests finds a fragment in text, and not in any of others.
func (m nameMatcher) canDistinguish(text string, others []string, tests ...func(text, fragment string) bool) bool {
	if m.changesCase {
		for _, test := range slices.Clone(tests) {
			tests = append(tests, func(text, fragment string) bool { return test(strings.ToLower(text), strings.ToLower(fragment)) })
		}
	}
	for _, fragment := range m.fragments {
		for _, hasFragment := range tests {
			if hasFragment(text, fragment) && !slices.ContainsFunc(others, func(other string) bool { return hasFragment(other, fragment) }) {
				return true
			}
		}
	}
	return false
}
