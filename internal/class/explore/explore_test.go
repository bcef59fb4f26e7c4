package explore_test

import (
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/graphtest"
)

// randomProgram makes calls that depend on everything that they have returned, so that one wrong
// result of a lazy disk changes the failures.
type randomProgram struct {
	seed  int
	trace *trace.Trace
	// calls are the disk events whose servers, paths and offsets the program reuses.
	calls []trace.Event
}

type randomRun struct {
	*randomProgram
	context task.Context
	history string
	random  *rand.Rand
}

func (p *randomProgram) startRun(context task.Context, key string) *randomRun {
	run := &randomRun{randomProgram: p, context: context}
	run.absorbResult(fmt.Sprint(p.seed, key), nil)
	return run
}

func (r *randomRun) absorbResult(value any, err error) {
	errno, _ := errors.AsType[syscall.Errno](err)
	hash := fnv.New64()
	fmt.Fprint(hash, r.history, value, errno, err == nil)
	r.history, r.random = fmt.Sprintf("%x", hash.Sum64()), rand.New(rand.NewPCG(hash.Sum64(), 0))
}

func (r *randomRun) drawCall() (call trace.Event, otherPath string, offset int64) {
	call = r.calls[r.random.IntN(len(r.calls))]
	return call, r.calls[r.random.IntN(len(r.calls))].Path, max(0, call.Offset+[]int64{0, 0, -7, 300, 4000}[r.random.IntN(5)])
}

func (r *randomRun) readRandomly() {
	call, _, offset := r.drawCall()
	d := r.context.GetDisk(int(call.Process))
	switch r.random.IntN(8) {
	case 0:
		r.absorbResult(d.GetKind(call.Path))
	case 1:
		r.absorbResult(d.GetSize(call.Path))
	case 2:
		r.absorbResult(d.List([]string{"/", call.Path}[r.random.IntN(2)]))
	case 3:
		r.absorbResult(d.GetAttribute(call.Path, "user.k"))
	case 4:
		r.absorbResult(fmt.Sprint(r.context.Contains("set", call.Path), r.context.GetMaximum("maximum", "")), nil)
	default:
		buffer := make([]byte, 1+r.random.IntN(1200))
		length, err := d.ReadAt(call.Path, buffer, offset)
		r.absorbResult(string(buffer[:length]), err)
	}
}

func (r *randomRun) writeRandomly() {
	call, otherPath, offset := r.drawCall()
	d := r.context.GetDisk(int(call.Process))
	writes := []func() error{
		func() error { return d.Create(call.Path) },
		func() error { return d.Mkdir(call.Path) },
		func() error { return d.Link(call.Path, otherPath) },
		func() error { return d.Unlink(call.Path) },
		func() error { return d.Rmdir(call.Path) },
		func() error { return d.Rename(call.Path, otherPath) },
		func() error { return d.SetAttribute(call.Path, "user.k", r.history[:1]) },
		func() error { return d.WriteAt(call.Path, []byte(strings.Repeat(r.history[:1], 600)), offset) },
		func() error { return d.Truncate(call.Path, offset) },
		func() error { return d.Trim(call.Path, offset) },
		func() error { return d.Trim(call.Path, offset) },
		func() error { r.context.Insert("set", call.Path); return nil },
		func() error { r.context.RaiseMaximum("maximum", "", offset); return nil },
	}
	r.absorbResult(nil, writes[r.random.IntN(len(writes))]())
	for range max(0, r.seed%4-1) {
		source, _, _ := r.drawCall()
		r.absorbResult(nil, disk.CopyFile(r.context.GetDisk(int(source.Process)), source.Path, d, call.Path))
	}
}

// The kinds of queries, of which recovery may make only the cached ones.
const cachedQueryCount, queryCount = 5, 7

func (r *randomRun) queryRandomly(kindCount int) {
	key := fmt.Sprint("query", r.random.IntN(3))
	read := func(context task.Context, index int) (int64, error) {
		nested := r.startRun(context, fmt.Sprint(key, index))
		nested.readRandomly()
		if nested.random.IntN(12) == 0 {
			return 0, errors.New(nested.history[:1])
		}
		return nested.random.Int64N(4), nil
	}
	getElement := func(index int) task.Element {
		return task.Element{Key: key, Index: int64(index) * 700, Read: func(context task.Context, index int64) (string, error) {
			value, err := read(context, int(index))
			return fmt.Sprint(value / 3), err
		}}
	}
	switch r.random.IntN(kindCount) {
	case 3:
		value, err := r.context.EvaluateElement(getElement(r.random.IntN(3)))
		if err != nil {
			value = err.Error()
		}
		r.absorbResult(value, err)
	case 4:
		expected := []string{"000", "010", "1", "2"}[r.random.IntN(4)]
		areEqual, err := r.context.AreAllEqual([]string{"", key + expected}[r.random.IntN(2)], len(expected), func(index int) (task.Element, string) {
			return getElement(index), expected[index : index+1]
		})
		r.absorbResult(fmt.Sprint(areEqual, err), err)
	case 0:
		value, err := r.context.Evaluate(key, func(context task.Context) (string, error) {
			value, err := read(context, 0)
			return fmt.Sprint(value), err
		})
		if err != nil {
			value = err.Error()
		}
		r.absorbResult(value, err)
	case 1:
		r.absorbResult(r.context.IsAtLeast(key, func(context task.Context) (int64, error) { return read(context, 0) }, r.random.Int64N(5)))
	case 2:
		holds, err := r.context.HoldsForAll(key, 3, func(context task.Context, index int) (bool, error) {
			value, err := read(context, index)
			return value > 0, err
		})
		r.absorbResult(fmt.Sprint(holds, err), err)
	case 5:
		history := r.history
		r.context.ForEach(2, func(context task.Context, index int) error {
			value, err := read(context, index)
			if value%2 == 1 {
				if text, err := context.EvaluateElement(getElement(index)); text == "0" && err == nil {
					return nil
				}
			}
			return &task.Failure{Damage: fmt.Sprint(history, index, value, err)}
		})
	default:
		r.absorbResult(r.context.HasExecutedAny(r.random.Int32N(int32(len(r.trace.Events))), r.random.Int32N(int32(len(r.trace.Events)))), nil)
	}
}

func buildRandomProgram(seed int, recorded *trace.Trace) task.Program {
	p := &randomProgram{seed: seed, trace: recorded}
	for _, event := range slices.Concat(recorded.Setup, recorded.Events) {
		if event.Path != "" {
			p.calls = append(p.calls, event)
		}
	}
	repair := func(context task.Context, key string) error {
		run := p.startRun(context, key)
		run.readRandomly()
		run.writeRandomly()
		switch run.random.IntN(6) {
		case 3, 4:
			run.queryRandomly(cachedQueryCount)
			run.writeRandomly()
			run.queryRandomly(cachedQueryCount)
			context.Spawn("judge", run.history[:1])
		case 5:
			run.queryRandomly(cachedQueryCount)
		case 0:
			run.readRandomly()
			run.writeRandomly()
		case 1:
			context.Spawn("judge", run.history[:1])
		case 2:
			if len(key) < 3 {
				return context.SpawnForEachName("repair", "name", run.random.IntN(len(recorded.Servers)), "/")
			}
		}
		return nil
	}
	judge := func(context task.Context, key string) error {
		run := p.startRun(context, key)
		run.readRandomly()
		run.queryRandomly(queryCount)
		run.queryRandomly(queryCount)
		if len(key) == 1 && run.random.IntN(4) == 0 {
			context.Spawn("judge", run.history[:2])
		}
		return &task.Failure{Damage: run.history}
	}
	return task.Program{
		Recovery: []task.Phase{{Name: "repair", Layer: task.Filesystem, Keys: []string{"a", "b", "c", "d"}, Run: repair}},
		Oracle:   []task.Phase{{Name: "judge", Layer: task.Application, IsIndependent: true, Keys: strings.Split("pqrstuvw", ""), Run: judge}},
	}
}

func sortDistinct(values []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func TestBothExplorersAgreeWithTheProductionRunnerOnEveryPair(t *testing.T) {
	graphtest.RunOnVectors(t, 500, func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set) {
		program, table, builder := buildRandomProgram(index, graph.Trace), guard.NewTable(graph), image.NewBuilder(graph)
		shards := make([]explore.ExportedResult, 1+index%3)
		for shard := range shards {
			shardTable := guard.NewTable(graph)
			result, err := explore.FindClasses(shardTable, program, explore.Options{Shard: shard, ShardCount: len(shards)})
			if err != nil {
				t.Fatal(err)
			}
			shards[shard] = result.Export(shardTable)
		}
		result, err := explore.ImportShards(table, shards...)
		if err != nil {
			t.Fatal(err)
		}
		judge := explore.NewImageJudge(graph, program)
		for _, pair := range pairs {
			hasExecuted := func(event int32) bool { return pair.Contains(graph.GetEventNode(event)) }
			var expected, byClass, byImage []string
			failures, _ := task.RunProgram(program, builder.Build(pair).GetDisks(), hasExecuted)
			for _, failure := range failures {
				expected = append(expected, failure.Damage)
			}
			for _, leaf := range result.Leaves {
				if table.Evaluate(leaf.Guard, pair) {
					byClass = append(byClass, leaf.Failure.Damage)
				}
			}
			outcome, err := judge.JudgeImage(pair)
			if err != nil {
				t.Fatal(err)
			}
			for _, rejection := range outcome {
				if coversCut(rejection, hasExecuted) {
					byImage = append(byImage, rejection.Failure.Damage)
				}
			}
			expected = sortDistinct(expected)
			if !slices.Equal(sortDistinct(byClass), expected) || !slices.Equal(sortDistinct(byImage), expected) {
				t.Fatalf("crash %v:\nclasses %v\nimage   %v\nrunner  %v", graph.EncodeCrash(pair), sortDistinct(byClass), sortDistinct(byImage), expected)
			}
		}
	})
}

func coversCut(rejection explore.Rejection, hasExecuted func(int32) bool) bool {
	isMissing := func(event int32) bool { return !hasExecuted(event) }
	return !slices.ContainsFunc(rejection.Executed, isMissing) && !slices.ContainsFunc(rejection.NotExecuted, hasExecuted)
}

func buildRecovery(run func(context task.Context) error) task.Program {
	return task.Program{Recovery: []task.Phase{{Name: "repair", Keys: []string{""}, Run: func(context task.Context, _ string) error { return run(context) }}}}
}

func TestHiddenCacheIsAnError(t *testing.T) {
	newProgram := func() task.Program {
		isCached := false
		return buildRecovery(func(context task.Context) (err error) {
			if !isCached {
				_, err = context.GetDisk(0).GetKind("/")
			}
			isCached = true
			return err
		})
	}
	graphtest.RunOnVectors(t, 150, func(t *testing.T, _ int, graph *persistence.Graph, pairs []persistence.Set) {
		if _, err := explore.FindClasses(guard.NewTable(graph), newProgram(), explore.Options{}); !errors.Is(err, branch.ErrNondeterministic) {
			t.Errorf("FindClasses returned %v", err)
		}
		if _, err := explore.NewImageJudge(graph, newProgram()).JudgeImage(pairs[0]); !errors.Is(err, branch.ErrNondeterministic) {
			t.Errorf("JudgeImage returned %v", err)
		}
	})
}
