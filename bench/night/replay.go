package night

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/result/report"
)

// replayedFile matches the file that a replayed failure names in a field, or at the start of its message.
var replayedFile = regexp.MustCompile(`(?m)^ +(?:File +|Damage +[^ ]+ fail: )(/[^\s:,]*)`)

// compareReplay requires that output, which is that of crashcut replay, has the failure of finding and no file that it
// omits, and that the witness loses each operation which a cause calls lost.
func compareReplay(finding report.Finding, output string) error {
	message, _, _ := strings.Cut(finding.Message, "\n")
	failures := strings.Split(output, "This replay found ")[1:]
	index := slices.IndexFunc(failures, func(text string) bool {
		return strings.HasPrefix(text, "["+finding.Layer+"]") && strings.Contains(text, message)
	})
	if index < 0 {
		return fmt.Errorf("the replay lacks the failure %q: %s", message, output)
	}
	if match := replayedFile.FindStringSubmatch(failures[index]); match != nil && !slices.Contains(finding.Files, match[1]) {
		return fmt.Errorf("the replay names %s, expected one of %q", match[1], finding.Files)
	}
	for _, ordering := range finding.Orderings {
		crash := cmp.Or(ordering.Crash, finding.Crash)
		isLost := slices.ContainsFunc(crash.Lost, func(lost report.LostRange) bool { return lost.Event == ordering.First.Event })
		if crash.Restart != nil && crash.Restart.Crash != nil { // A report has no event indexes for the trace of a restart.
			isLost = len(crash.Restart.Crash.Lost) > 0
		}
		if ordering.Kind == report.Order && ordering.First.Server != "" && !isLost {
			return fmt.Errorf("the witness does not lose %s %s", ordering.First.Call, ordering.First.Path)
		}
	}
	return nil
}
