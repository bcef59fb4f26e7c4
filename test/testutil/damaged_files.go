package testutil

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
)

var pathInMessage = regexp.MustCompile(` (/[^\s:]+)`)

// CheckDamagedFiles requires that each finding has files, and among them the first that the replay of its witness has named.
// expected, unless empty, lists the sorted files of all findings, separated by spaces.
func CheckDamagedFiles(t *testing.T, jobName string, findings report.Findings, expected string) {
	t.Helper()
	var files []string
	for _, found := range findings {
		if match := pathInMessage.FindStringSubmatch(found.Message); len(found.Files) == 0 || match != nil && !slices.Contains(found.Files, match[1]) {
			t.Errorf("%s: the files %q lack that of the message %q", jobName, found.Files, found.Message)
		}
		files = append(files, found.Files...)
	}
	slices.Sort(files)
	if actual := strings.Join(slices.Compact(files), " "); expected != "" && actual != expected {
		t.Errorf("%s: the files are %s, expected %s", jobName, actual, expected)
	}
}
