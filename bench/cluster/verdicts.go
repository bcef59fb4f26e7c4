package main

import (
	"encoding/json"
	"fmt"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
)

// hashResult returns the hash of the states and findings of jobReport.
func hashResult(jobReport report.Report) digest.Hash {
	encoded, err := json.Marshal([]any{jobReport.States, jobReport.Findings})
	if err != nil {
		panic(err) // The report was decoded from JSON.
	}
	return digest.HashBytes(encoded)
}

// checkJobs requires that every job is complete, and has the states and findings of its reference and of all other
// jobs of its input. It also compares the verdicts with the manifests.
func (b *benchmark) checkJobs(jobs []finishedJob) error {
	var manifest night.Manifest
	var reports []report.Report
	var violations []string
	unexplorableCount, reusedCount, comparedCount := 0, 0, 0
	for index, finished := range jobs {
		jobReport := finished.report
		actual, name := hashResult(jobReport), finished.source.Name
		if expected, isKnown := b.resultDigests[name]; !isKnown {
			b.resultDigests[name] = actual
		} else if comparedCount++; actual != expected {
			violations = append(violations, jobReport.Name+": the result differs from another run of the same input")
		}
		if jobReport.Status != report.Complete {
			violations = append(violations, fmt.Sprintf("%s: status is %s: %s", jobReport.Name, jobReport.Status, jobReport.Error))
		} else if finished.source.workload != nil {
			workload := *finished.source.workload
			jobReport.Name = fmt.Sprintf("%s (job %d)", jobReport.Name, index) // Several developers may submit one input.
			workload.Name = jobReport.Name
			manifest.Workloads, reports = append(manifest.Workloads, workload), append(reports, jobReport)
		}
		if !jobReport.States.Unexplorable.IsZero() {
			unexplorableCount++
		}
		if finished.report.ReusedFrom != "" {
			reusedCount++
		}
	}
	violations = append(violations, night.Verify(manifest, reports).Violations...)
	b.printLine("  verdicts: %d checked against a manifest and %d against another run, %d violations, %d jobs with unexplorable states, %d reused",
		len(reports), comparedCount, len(violations), unexplorableCount, reusedCount)
	for _, violation := range violations[:min(len(violations), 10)] {
		b.printLine("  violation: %.300s", violation)
	}
	if len(violations) > 0 {
		return fmt.Errorf("%d violations", len(violations))
	}
	return nil
}
