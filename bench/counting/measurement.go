package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/result/report"
)

// unitTiming places a unit in a schedule with a worker for each unit. Its times are in seconds.
type unitTiming struct {
	Path        string  `json:"path"`
	Kind        string  `json:"kind"`
	StartTime   float64 `json:"start_time"`
	Seconds     float64 `json:"seconds"`
	WallSeconds float64 `json:"wall_seconds"`
	ChildCount  int     `json:"child_count"`
	IsCritical  bool    `json:"is_critical"`
	// predecessor is the last unit that this one waits for.
	predecessor *unitTiming
}

func (u *unitTiming) getEndTime() float64 { return u.StartTime + u.Seconds }

// measurement is one job in progress.
type measurement struct {
	spec   job.Spec
	runner execution.Runner
	slots  chan struct{}
	group  sync.WaitGroup
	// startTimes maps the *unitTiming of each running unit to its time.Time.
	startTimes sync.Map

	mutex  sync.Mutex
	tree   job.Tree
	Report report.Report `json:"report"`
	// Units has the finished units.
	Units []*unitTiming `json:"units"`
}

// runUnit runs a unit, and starts those that its result makes pending.
func (m *measurement) runUnit(spec job.Spec, unit job.Unit, timing *unitTiming) {
	m.slots <- struct{}{}
	start := time.Now()
	timing.Kind = unit.DescribeKind()
	m.startTimes.Store(timing, start)
	result, err := m.runner.Execute(context.Background(), spec, unit)
	timing.WallSeconds = time.Since(start).Seconds()
	m.startTimes.Delete(timing)
	<-m.slots
	exitOnError(err)
	timing.Seconds, timing.ChildCount = result.Summary.Statistics.CPUSeconds, len(result.Children)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.Report.Status.IsFinal() {
		return
	}
	m.Units = append(m.Units, timing)
	transition := m.tree.ApplyResult(&m.Report.Summary, timing.Path, result)
	m.Report.Status, m.Report.Error = transition.Status, transition.Error
	for _, path := range transition.AddedPaths {
		predecessor := timing
		if parentPath, isJoin := strings.CutSuffix(path, "/j"); isJoin {
			predecessor = m.findLastUnit(parentPath)
		} else if len(result.Children)+len(result.Subtrees) == 0 || !strings.HasPrefix(path, timing.Path+"/") {
			predecessor = m.findLastUnit(job.RootPath)
		}
		spec, child := m.spec.Resolve(&m.Report.Summary), m.tree.Pending[path]
		m.group.Go(func() {
			m.runUnit(spec, child, &unitTiming{Path: path, StartTime: predecessor.getEndTime(), predecessor: predecessor})
		})
	}
}

// findLastUnit returns the finished unit with the latest end in the subtree at rootPath.
func (m *measurement) findLastUnit(rootPath string) (last *unitTiming) {
	for _, unit := range m.Units {
		if strings.HasPrefix(unit.Path+"/", rootPath+"/") && (last == nil || unit.getEndTime() >= last.getEndTime()) {
			last = unit
		}
	}
	return last
}

// exitUnfinished removes directory, and ends the program with the running units and the cost of the finished ones.
func (m *measurement) exitUnfinished(directory string) {
	m.mutex.Lock()
	finishedSeconds, runningSeconds := map[string]float64{}, map[string]float64{}
	for _, unit := range m.Units {
		finishedSeconds[unit.Kind] += unit.Seconds
	}
	for timing, start := range m.startTimes.Range {
		runningSeconds[timing.(*unitTiming).Kind] += time.Since(start.(time.Time)).Seconds()
	}
	_ = os.RemoveAll(directory) // The running units may still write there.
	log.Fatalf("unfinished; seconds of running units:%s; of %d finished:%s",
		formatSeconds(runningSeconds), len(m.Units), formatSeconds(finishedSeconds))
}

// formatSeconds omits the kinds below one second.
func formatSeconds(secondsByKind map[string]float64) (text string) {
	for kind, seconds := range secondsByKind {
		if seconds >= 1 {
			text += fmt.Sprintf(" %s %.0f", kind, seconds)
		}
	}
	return text
}
