package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"lakemoor.example/crashcut/internal/result/report"
)

// tableRow sums the jobs of one kind and form.
type tableRow struct {
	jobCount, expectedCount int
	traceWallSeconds        []float64
	traceCPUSeconds         float64
	checkCPUSeconds         []float64
}

func (j generatedJob) hasExpectedVerdict(jobReport report.Report) bool {
	if j.hasBug {
		return jobReport.Status == report.Complete && jobReport.Verdict == report.VerdictFailed
	}
	return jobReport.Verdict == report.VerdictPassed || jobReport.Verdict == report.VerdictBounded
}

// printTable prints the verdicts and the costs by kind and form, and returns the names of the jobs without their expected verdict.
func printTable(output io.Writer, jobs []generatedJob, traceCosts map[string]commandCost, reports []report.Report) (unexpected []string, err error) {
	const totalLabel = "all"
	reportsByName := map[string]report.Report{}
	for _, jobReport := range reports {
		reportsByName[jobReport.Name] = jobReport
	}
	rows := map[string]tableRow{}
	for _, job := range jobs {
		jobReport := reportsByName[job.name]
		isExpected := job.hasExpectedVerdict(jobReport)
		if !isExpected {
			unexpected = append(unexpected, fmt.Sprintf("%s (%s, %s)", job.name, jobReport.Status, jobReport.Verdict))
		}
		for _, label := range []string{job.kind + job.getSuffix(), totalLabel} {
			row := rows[label]
			row.jobCount++
			if isExpected {
				row.expectedCount++
			}
			row.traceWallSeconds = append(row.traceWallSeconds, traceCosts[job.name].WallSeconds)
			row.traceCPUSeconds += traceCosts[job.name].CPUSeconds
			row.checkCPUSeconds = append(row.checkCPUSeconds, jobReport.Statistics.CPUSeconds)
			rows[label] = row
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "kind\tjobs\texpected verdict\ttrace: median s\tmean core-s\tunits: mean core-s\tmaximum")
	for _, label := range append(slices.DeleteFunc(slices.Sorted(maps.Keys(rows)), func(label string) bool { return label == totalLabel }), totalLabel) {
		row := rows[label]
		slices.Sort(row.traceWallSeconds)
		checkCPUSeconds := 0.0
		for _, seconds := range row.checkCPUSeconds {
			checkCPUSeconds += seconds
		}
		count := float64(row.jobCount)
		fmt.Fprintf(table, "%s\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\n", label, row.jobCount, row.expectedCount,
			row.traceWallSeconds[row.jobCount/2], row.traceCPUSeconds/count, checkCPUSeconds/count, slices.Max(row.checkCPUSeconds))
	}
	return unexpected, table.Flush()
}
