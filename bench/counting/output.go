package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// listedCount is the number of longest units, and of longest critical paths, in a summary.
const listedCount = 12

func compareSeconds(a, b *unitTiming) int { return cmp.Compare(a.Seconds, b.Seconds) }

func printJob(m *measurement, printsCriticalPath bool) {
	for _, unit := range m.Units {
		if unit.IsCritical && printsCriticalPath || *printsUnits {
			fmt.Printf("%s %s %s: from %.2f s for %.2f s, %d children\n",
				map[bool]string{true: "*", false: " "}[unit.IsCritical], unit.Path, unit.Kind, unit.StartTime, unit.Seconds, unit.ChildCount)
		}
	}
	summary, untallied := m.Report.Summary, new(big.Int)
	for _, entry := range summary.Unexplorable {
		if entry.Reason == report.TallyBudgetReason {
			untallied.Add(untallied, entry.States.ToInt())
		}
	}
	share := new(big.Float).SetInt(untallied)
	if untallied.Sign() > 0 {
		share.Quo(share, new(big.Float).SetInt(summary.States.Total.ToInt()))
	}
	fmt.Printf("%s: %d units, %.2f s in all, longest %.2f s, critical path %.2f s, over the budget %.2g, counts %.8s %s\n",
		m.Report.Name, len(m.Units), summary.Statistics.CPUSeconds, slices.MaxFunc(m.Units, compareSeconds).Seconds, m.getCriticalSeconds(),
		share, digest.HashBytes(fmt.Append(nil, summary.States)), m.Report.Error)
}

func sumSeconds(units []*unitTiming) (seconds float64) {
	for _, unit := range units {
		seconds += unit.Seconds
	}
	return seconds
}

// printSummary prints the cost of each kind of unit, the longest units and the longest critical paths.
func printSummary(measurements []*measurement) {
	var all []*unitTiming
	byKind, jobNames := map[string][]*unitTiming{}, map[*unitTiming]string{}
	for _, m := range measurements {
		for _, unit := range m.Units {
			all, byKind[unit.Kind], jobNames[unit] = append(all, unit), append(byKind[unit.Kind], unit), m.Report.Name
		}
	}
	byKind["all"] = all
	fmt.Printf("\n%-28s %7s %9s %7s %8s %9s\n", "kind", "units", "seconds", "median", "longest", "over 1 s")
	compareKinds := func(a, b string) int { return cmp.Compare(sumSeconds(byKind[b]), sumSeconds(byKind[a])) }
	for _, kind := range slices.SortedFunc(maps.Keys(byKind), compareKinds) {
		units := byKind[kind]
		slices.SortFunc(units, compareSeconds)
		shortCount, _ := slices.BinarySearchFunc(units, &unitTiming{Seconds: 1}, compareSeconds)
		fmt.Printf("%-28s %7d %9.1f %7.2f %8.2f %9d\n",
			kind, len(units), sumSeconds(units), units[len(units)/2].Seconds, units[len(units)-1].Seconds, len(units)-shortCount)
	}
	fmt.Println("\nlongest units")
	for _, unit := range slices.Backward(all[max(0, len(all)-listedCount):]) {
		fmt.Printf("%7.2f %s of %s\n", unit.Seconds, unit.Kind, jobNames[unit])
	}
	sorted := slices.SortedFunc(slices.Values(measurements), func(a, b *measurement) int {
		return cmp.Compare(b.getCriticalSeconds(), a.getCriticalSeconds())
	})
	fmt.Printf("\nlongest critical paths; the median is %.2f s\n", sorted[len(sorted)/2].getCriticalSeconds())
	for _, m := range sorted[:min(len(sorted), listedCount)] {
		var steps []string
		for unit := m.findLastUnit(job.RootPath); unit != nil; unit = unit.predecessor {
			steps = slices.Insert(steps, 0, fmt.Sprintf("%s %.1f", unit.Kind, unit.Seconds))
		}
		fmt.Printf("%7.2f %s: %s\n", m.getCriticalSeconds(), m.Report.Name, strings.Join(steps, ", "))
	}
}
