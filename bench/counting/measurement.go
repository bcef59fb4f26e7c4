package main

import (
	"cmp"
	"context"
	"fmt"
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

	mutex  sync.Mutex
	tree   job.Tree
	Report report.Report `json:"report"`
	// Units has the finished units.
	Units []*unitTiming `json:"units"`
}

// runUnit runs a unit, and starts those that its result makes pending.
func (m *measurement) runUnit(ctx context.Context, spec job.Spec, unit job.Unit, timing *unitTiming) {
	m.slots <- struct{}{}
	start := time.Now()
	timing.Kind = unit.DescribeKind()
	result, err := m.runner.Execute(ctx, spec, unit)
	timing.WallSeconds = time.Since(start).Seconds()
	<-m.slots
	if spec.Options.Suite != "" && (timing.Kind == "root" || timing.Kind == "suite-faults") {
		result.Children = selectEvery(result.Children, *jobStride)
	}
	timing.Seconds, timing.ChildCount = result.Summary.Statistics.CPUSeconds, len(result.Children)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.Report.Status.IsFinal() {
		return
	}
	if m.Units = append(m.Units, timing); err != nil {
		timing.Seconds, m.Report.Status, m.Report.Error = timing.WallSeconds, report.Incomplete, fmt.Sprintf("%s: %v", timing.Kind, err)
		return
	}
	transition := m.tree.ApplyResult(&m.Report.Summary, timing.Path, result)
	m.Report.Status, m.Report.Error = transition.Status, transition.Error
	for _, path := range transition.AddedPaths {
		predecessor := timing
		if parentPath, isJoin := strings.CutSuffix(path, "/j"); isJoin {
			predecessor = cmp.Or(m.findLastUnit(parentPath), timing) // A subtree can consist of its join alone.
		} else if len(result.Children)+len(result.Subtrees) == 0 || !strings.HasPrefix(path, timing.Path+"/") {
			predecessor = m.findLastUnit(job.RootPath)
		}
		spec, child := m.spec.Resolve(&m.Report.Summary), m.tree.Pending[path]
		m.group.Go(func() {
			m.runUnit(ctx, spec, child, &unitTiming{Path: path, StartTime: predecessor.getEndTime(), predecessor: predecessor})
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

func (m *measurement) getCriticalSeconds() float64 { return m.findLastUnit(job.RootPath).getEndTime() }
