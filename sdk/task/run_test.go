package task

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
)

// emptyDisk accepts GetKind and Create, and lists the names x and y.
type emptyDisk struct{ disk.Disk }

func (emptyDisk) GetKind(string) (disk.Kind, error) { return disk.Absent, nil }
func (emptyDisk) Create(string) error               { return nil }
func (emptyDisk) List(string) ([]string, error)     { return []string{"x", "y"}, nil }

func runOnEmptyDisk(program Program) ([]Failure, []LimitError) {
	return RunProgram(program, []disk.Disk{emptyDisk{}}, func(event int32) bool { return event == 1 })
}

func newPhase(name string, run func(Context, string) error, keys ...string) Phase {
	return Phase{Name: name, Layer: Checkpoint, Keys: keys, Run: run}
}

func TestTasksRunInRoundsAndKeyOrder(t *testing.T) {
	var order []string
	run := func(context Context, key string) error {
		order = append(order, key)
		if key != "b" && key != "c" {
			return nil
		}
		context.Spawn("first", "a")
		return context.SpawnForEachName("second", "/", 0, "/")
	}
	failures, limits := runOnEmptyDisk(Program{Recovery: []Phase{newPhase("first", run, "c", "b", "c")}, Oracle: []Phase{newPhase("second", run, "0")}})
	if actual := strings.Join(order, " "); actual != "b c a /x /y 0" || failures != nil || limits != nil {
		t.Errorf("ran %q with %v, %v", actual, failures, limits)
	}
}

func TestOnlyRecoveryStopsAtTheFirstError(t *testing.T) {
	phase := newPhase("phase", func(context Context, key string) error {
		switch key {
		case "a":
			return errors.New("plain")
		case "b":
			return fmt.Errorf("wrapped: %w", &Failure{Layer: Application, Damage: "lost", Message: "described"})
		case "c":
			return &LimitError{Reason: "budget"}
		default:
			context.ForEach(2, func(_ Context, index int) error { panic(index) })
			return nil
		}
	}, "a", "b", "c", "d")
	expected := []Failure{
		{Layer: Checkpoint, Damage: DamageError, Message: "plain"},
		{Layer: Application, Damage: "lost", Message: "described"},
		{Layer: Checkpoint, Damage: DamagePanic, Message: "panic: 0"},
		{Layer: Checkpoint, Damage: DamagePanic, Message: "panic: 1"},
	}
	if failures, limits := runOnEmptyDisk(Program{Oracle: []Phase{phase}}); !reflect.DeepEqual(failures, expected) || len(limits) != 1 {
		t.Errorf("the oracle returned %v, %v", failures, limits)
	}
	if failures, limits := runOnEmptyDisk(Program{Recovery: []Phase{phase}, Oracle: []Phase{phase}}); !reflect.DeepEqual(failures, expected[:1]) || limits != nil {
		t.Errorf("recovery returned %v, %v", failures, limits)
	}
}

func TestLoopsExceedLimits(t *testing.T) {
	for expected, run := range map[string]func(Context, string) error{
		"phase loop": func(context Context, key string) error {
			context.Spawn("loop", key)
			return nil
		},
		"loop.go:1": func(context Context, _ string) error {
			context.SetSource("loop.go:1")
			for {
				if kind, err := context.GetDisk(0).GetKind("/file"); kind != disk.Absent {
					return err
				}
			}
		},
	} {
		failures, limits := runOnEmptyDisk(Program{Recovery: []Phase{newPhase("loop", run, "")}})
		if failures != nil || len(limits) != 1 || limits[0].Source != expected {
			t.Errorf("got %v, %v, expected a limit at %s", failures, limits, expected)
		}
	}
}

func TestBrokenRulesFailTheTask(t *testing.T) {
	inQuery := func(call func(Context)) func(Context) {
		return func(context Context) {
			_, _ = context.Evaluate("key", func(context Context) (string, error) { call(context); return "", nil })
		}
	}
	for expected, call := range map[string]func(Context){
		"other than the last wrote": func(context Context) { _ = context.GetDisk(0).Create("/file") },
		"nor a later one":           func(context Context) { context.Spawn("recovery", "") },
		"query function spawned":    inQuery(func(context Context) { context.Spawn("last", "") }),
		"query function wrote":      inQuery(func(context Context) { context.Insert("table", "") }),
	} {
		phase := newPhase("oracle", func(context Context, _ string) error { call(context); return nil }, "")
		failures, _ := runOnEmptyDisk(Program{Recovery: []Phase{{Name: "recovery"}}, Oracle: []Phase{phase, {Name: "last"}}})
		if len(failures) != 1 || !strings.Contains(failures[0].Message, expected) {
			t.Errorf("got %v, expected %q", failures, expected)
		}
	}
}

func TestElementsAreCachedUntilAWrite(t *testing.T) {
	var results []any
	run := func(context Context, _ string) error {
		readCount := 0
		getPair := func(index int) (Element, string) {
			return Element{Key: "key", Index: int64(index) << 40, Read: func(context Context, _ int64) (string, error) {
				readCount++
				return fmt.Sprint(context.Contains("table", "key")), nil
			}}, "true"
		}
		for range 2 {
			for range 2 {
				areEqual, _ := context.AreAllEqual("", 3, getPair)
				results = append(results, areEqual, readCount)
			}
			context.Insert("table", "key")
		}
		return nil
	}
	failures, _ := runOnEmptyDisk(Program{Oracle: []Phase{newPhase("phase", run, "")}})
	if actual := fmt.Sprint(results); actual != "[false 3 false 3 true 6 true 6]" || failures != nil {
		t.Errorf("got %s and %v", actual, failures)
	}
}

func TestQueriesSeeEarlierWrites(t *testing.T) {
	var results []any
	run := func(context Context, _ string) error {
		getMaximum := func(context Context) (int64, error) { return context.GetMaximum("table", "key"), nil }
		for _, value := range []int64{1, 3, 2} {
			context.RaiseMaximum("table", "key", value)
			isAtLeast, _ := context.IsAtLeast("maximum", getMaximum, 3)
			results = append(results, isAtLeast)
		}
		holds, err := context.HoldsForAll("all", 3, func(_ Context, index int) (bool, error) {
			return false, []error{nil, errors.New("first"), errors.New("second")}[index]
		})
		results = append(results, holds, err, context.HasExecutedAny(0, 1), context.HasExecutedAny(0))
		return nil
	}
	failures, _ := runOnEmptyDisk(Program{Oracle: []Phase{newPhase("phase", run, "")}})
	if actual := fmt.Sprint(results); actual != "[false true true false first true false]" || failures != nil {
		t.Errorf("got %s and %v", actual, failures)
	}
}

func TestInvalidPhasesAreNamed(t *testing.T) {
	run := func(Context, string) error { return nil }
	for expected, phase := range map[string]Phase{
		"<nil>":                            {Name: "second", Run: run},
		`has the layer "database"`:         {Name: "second", Layer: "database", Run: run},
		`two phases have the name "first"`: {Name: "first", Run: run},
		"no Run function":                  {Name: "second"},
		"sets IsIndependent":               {Name: "second", IsIndependent: true, Run: run},
	} {
		if err := (Program{Recovery: []Phase{newPhase("first", run), phase}}).ValidatePhases(); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	failure, _ := (&Phase{}).DescribeError(&Failure{Layer: "database"})
	if failure.Layer != Filesystem || !strings.Contains(failure.Message, `has the layer "database"`) {
		t.Errorf("a failure of an unknown layer is reported as %+v", failure)
	}
}
