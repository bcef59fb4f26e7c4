package finding

import (
	"maps"
	"slices"
)

// SelectRequiredFiles returns the sorted files whose state in the image of a witness matters to its failure. actual and
// expected hold the digests of that image and of a reference image, by path. fails runs the check on the reference
// image, with the files of the witness at paths.
//
// The result is a union of disjoint minimal sets of paths that fail, whose complement passes. It is empty if the reference fails.
func SelectRequiredFiles(actual, expected map[string]string, fails func(paths []string) bool) (required []string) {
	differing := sortDistinct(slices.Concat(slices.Collect(maps.Keys(actual)), slices.Collect(maps.Keys(expected))))
	differing = slices.DeleteFunc(differing, func(file string) bool { return actual[file] == expected[file] })
	if len(differing) == 0 || fails(nil) {
		return nil
	}
	for len(differing) > 0 {
		// Usually each damaged file fails alone. Trying the next one first then saves a bisection per file.
		minimal := differing[:1]
		if len(required) == 0 || !fails(minimal) {
			if !fails(differing) {
				break
			}
			minimal = minimizeFiles(nil, differing, fails)
		}
		differing = slices.DeleteFunc(slices.Clone(differing), func(file string) bool { return slices.Contains(minimal, file) })
		required = append(required, minimal...)
	}
	return sortDistinct(required)
}

// minimizeFiles returns a minimal part of candidates that fails together with fixed. All of them must, and none must not.
func minimizeFiles(fixed, candidates []string, fails func([]string) bool) []string {
	if len(candidates) == 1 {
		return candidates
	}
	first, second := candidates[:len(candidates)/2], candidates[len(candidates)/2:]
	for _, half := range [][]string{first, second} {
		if fails(slices.Concat(fixed, half)) {
			return minimizeFiles(fixed, half, fails)
		}
	}
	first = minimizeFiles(slices.Concat(fixed, second), first, fails)
	return slices.Concat(first, minimizeFiles(slices.Concat(fixed, first), second, fails))
}
