package render

import (
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/result/report"
)

const maximumListedItems = 5

// DescribeCoverage returns one field with a line for each dimension that was bounded, sampled or assumed, or no field.
func DescribeCoverage(coverage report.Coverage) []Field {
	var lines []string
	for _, entry := range coverage {
		lines = append(lines, formatCoverageEntry(entry))
	}
	if len(lines) == 0 {
		return nil
	}
	return []Field{{"Coverage", strings.Join(lines, "\n")}}
}

// selectCheckCoverage returns the entries that suggest a mistake in the job's own check.
func selectCheckCoverage(coverage report.Coverage) report.Coverage {
	return slices.DeleteFunc(slices.Clone(coverage), func(entry report.CoverageEntry) bool { return !isAboutCheck(entry) })
}

func isAboutCheck(entry report.CoverageEntry) bool {
	return entry.Kind == report.NoCheck || entry.Kind == report.UnmarkedLabels
}

// describeBatchCoverage merges the entries of all reports that selectCheckCoverage omits.
func describeBatchCoverage(reports []report.Report) []Field {
	var merged report.Summary
	jobCounts := map[string]int{}
	for _, jobReport := range reports {
		entries := slices.DeleteFunc(slices.Clone(jobReport.Coverage), isAboutCheck)
		merged.AddCoverage(entries...)
		for _, entry := range entries {
			jobCounts[entry.Text]++
		}
	}
	for index, entry := range merged.Coverage {
		merged.Coverage[index].Text = "in " + FormatQuantity(jobCounts[entry.Text], "job") + ", " + entry.Text
	}
	return DescribeCoverage(merged.Coverage)
}

// describeRestart returns what must follow the first crash of a witness, or "" if restart is nil.
func describeRestart(restart *report.Restart) string {
	if restart == nil {
		return ""
	}
	if len(restart.SkippedSources) > 0 {
		return "the check continues past its failure at " + EscapeText(strings.Join(restart.SkippedSources, ", ")) + ", which hides this one"
	}
	if restart.FollowsJobKill {
		return "restart on the running servers, with a power loss as the second crash"
	}
	text := "recovery"
	if restart.Scenario != "" {
		text += " and the scenario " + strconv.Quote(restart.Scenario)
	}
	crash := " as the second crash"
	if restart.IsOnlyCrash {
		text, crash = "a stop of the idle servers, "+text, " as the only crash"
	}
	switch {
	case restart.Crash == nil:
		return text + ", with no second crash"
	case len(restart.Crash.Lost) == 0:
		return text + ", with a process kill" + crash
	}
	return text + ", with a power loss" + crash
}

// describeLossLevel returns the crashes that a search has covered if it is complete up to level lost operations.
func describeLossLevel(level int) string {
	switch {
	case level < 0:
		return "only some process kills"
	case level == 0:
		return "every process kill"
	}
	return "every crash with up to " + FormatQuantity(level, "lost operation")
}

func formatCoverageEntry(entry report.CoverageEntry) string {
	var values []string
	if entry.Count != 0 {
		values = append(values, strconv.FormatInt(entry.Count, 10))
	}
	if entry.Level != nil {
		values = append(values, describeLossLevel(*entry.Level))
	}
	if items := formatList(entry.Items, maximumListedItems); items != "" && len(values) > 0 {
		values[len(values)-1] += " (" + items + ")"
	} else if items != "" {
		values = []string{items}
	}
	if len(values) == 0 {
		return EscapeText(entry.Text)
	}
	return EscapeText(entry.Text + ": " + strings.Join(values, ", "))
}
