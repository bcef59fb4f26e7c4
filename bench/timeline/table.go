package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/test/fault/history"
)

const printedKindCount, printedJobCount = 7, 3

type executions []history.Execution

func (list executions) groupBy(getKey func(history.Execution) string) map[string]executions {
	groups := map[string]executions{}
	for _, execution := range list {
		groups[getKey(execution)] = append(groups[getKey(execution)], execution)
	}
	return groups
}

func (list executions) sumSeconds() (sum float64) {
	for _, execution := range list {
		sum += execution.Seconds
	}
	return sum
}

func (list executions) getEnd() time.Time {
	return slices.MaxFunc(list, func(a, b history.Execution) int { return a.End.Compare(b.End) }).End
}

// getCoveredSeconds returns the time during which at least one of list was granted.
func (list executions) getCoveredSeconds() (sum float64) {
	var end time.Time
	for _, execution := range slices.SortedFunc(slices.Values(list), func(a, b history.Execution) int { return a.Start.Compare(b.Start) }) {
		if execution.Start.After(end) {
			end = execution.Start
		}
		if execution.End.After(end) {
			sum, end = sum+execution.End.Sub(end).Seconds(), execution.End
		}
	}
	return sum
}

func getWorker(execution history.Execution) string { return execution.Worker }

func getJobID(execution history.Execution) string {
	jobID, _, _ := strings.Cut(execution.Unit, "/")
	return jobID
}

// getEndPercentile returns the seconds after which percent of the groups have ended their last unit.
func (m *measurement) getEndPercentile(groups map[string]executions, percent int) float64 {
	var times []float64
	for _, group := range groups {
		times = append(times, group.getEnd().Sub(m.samples[0].takenAt).Seconds())
	}
	slices.Sort(times)
	return times[(len(times)*percent+99)/100-1]
}

func (m *measurement) printTable(workerCount int) {
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	coreSeconds := last.User + last.System + last.SoftIRQ - first.User - first.System - first.SoftIRQ
	all := executions(m.executions)
	fmt.Printf("%.1f s; %.0f core-seconds, or %.1f s on %d cores; %d units\n", last.takenAt.Sub(first.takenAt).Seconds(),
		coreSeconds, coreSeconds/float64(workerCount), workerCount, len(all))
	printRow := func(name string, list executions, groups map[string]executions) {
		fmt.Printf("| %s | %.0f | %.1f | %.1f | %.1f |\n", name, list.sumSeconds(),
			m.getEndPercentile(groups, 50), m.getEndPercentile(groups, 90), m.getEndPercentile(groups, 100))
	}
	fmt.Println("| phase | slot-seconds | 50% | 90% | last |")
	kinds := all.groupBy(func(execution history.Execution) string { return execution.Kind })
	names := slices.SortedFunc(maps.Keys(kinds), func(a, b string) int { return cmp.Compare(kinds[b].sumSeconds(), kinds[a].sumSeconds()) })
	for _, name := range names[:min(len(names), printedKindCount)] {
		printRow(name, kinds[name], kinds[name].groupBy(getWorker))
	}
	workers, jobs := all.groupBy(getWorker), all.groupBy(getJobID)
	printRow("all units", all, workers)
	printRow("jobs", all, jobs)
	fmt.Printf("99%% of the jobs after %.1f s\n", m.getEndPercentile(jobs, 99))
	m.printProcessorTimes("jobs", m.getEndPercentile(jobs, 90))
	m.printProcessorTimes("workers", m.getEndPercentile(workers, 90))
	jobIDs := slices.SortedFunc(maps.Keys(jobs), func(a, b string) int { return jobs[b].getEnd().Compare(jobs[a].getEnd()) })
	for _, jobID := range jobIDs[:min(len(jobIDs), printedJobCount)] {
		job := jobs[jobID]
		longest := slices.MaxFunc(job, func(a, b history.Execution) int { return cmp.Compare(a.Seconds, b.Seconds) })
		fmt.Printf("%s: ends at %.1f s, has a lease for %.1f s, %d units, %.0f slot-seconds, longest %s %.1f s\n", m.jobNames[jobID],
			job.getEnd().Sub(first.takenAt).Seconds(), job.getCoveredSeconds(), len(job), job.sumSeconds(), longest.Kind, longest.Seconds)
	}
}

// printProcessorTimes divides the time of all cores during the first seconds.
func (m *measurement) printProcessorTimes(subject string, seconds float64) {
	first, last := m.samples[0], m.samples[0]
	for _, current := range m.samples {
		if current.takenAt.Sub(first.takenAt).Seconds() <= seconds {
			last = current
		}
	}
	user, system, network := last.User-first.User, last.System-first.System, last.SoftIRQ-first.SoftIRQ
	disk, idle, stolen := last.Iowait-first.Iowait, last.Idle-first.Idle, last.Steal-first.Steal
	scale := 100 / (user + system + network + disk + idle + stolen)
	fmt.Printf("until 90%% of the %s: user %.1f%%, system %.1f%%, soft interrupts %.1f%%, disk wait %.1f%%, idle %.1f%%, stolen %.1f%%\n",
		subject, user*scale, system*scale, network*scale, disk*scale, idle*scale, stolen*scale)
}
