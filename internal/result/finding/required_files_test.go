package finding

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestRequiredFilesMatchEnumeration(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		// The check fails if all files of one group are damaged. It ignores group 0.
		actual, groups := map[string]string{}, map[int][]string{}
		var expected []string
		for index := range 1 + random.IntN(12) {
			file, group := "/"+strconv.Itoa(10+index), random.IntN(5)
			if actual[file] = "damaged"; group > 0 {
				groups[group], expected = append(groups[group], file), append(expected, file)
			}
		}
		required := SelectRequiredFiles(actual, nil, func(paths []string) bool {
			for _, files := range groups {
				if !slices.ContainsFunc(files, func(file string) bool { return !slices.Contains(paths, file) }) {
					return true
				}
			}
			return false
		})
		if !slices.Equal(required, expected) {
			t.Fatalf("the groups %v give %q, expected %q", groups, required, expected)
		}
	}
}
