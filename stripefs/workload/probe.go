package workload

import (
	"slices"
	"syscall"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/record"
)

// observeHook applies its second argument to its first, and tells the recorder what the result depends on.
var observeHook = starlark.NewBuiltin("<observe>", func(
	thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple,
) (starlark.Value, error) {
	result, err := starlark.Call(thread, arguments[1], arguments[:1], nil)
	if tracker := findCallTracker(thread); err == nil && tracker != nil {
		tracker.observeResult(arguments[0], func(other starlark.Value) bool {
			otherResult, err := starlark.Call(thread, arguments[1], starlark.Tuple{other}, nil)
			_, isTuple := otherResult.(starlark.Tuple) // Go cannot compare one.
			return err == nil && !isTuple && otherResult == result
		})
	}
	return result, err
})

// ioCall is a call of the method of io with that name. position is that of the innermost call in the script.
type ioCall struct {
	name     string
	position sourcePosition
	// filter is the source of the name filter of a listing, or empty.
	filter string
}

// findCallTracker returns nil unless the running hook has the position of the last call of io by a tracked thread.
func findCallTracker(thread *starlark.Thread) *loopTracker {
	tracker, isTracked := thread.Local(trackerKey).(*loopTracker)
	if isTracked && tracker.lastCall.position == convertPosition(thread.DebugFrame(1).Position()) {
		return tracker
	}
	return nil
}

// observeResult narrows t.lastCall. hasSameResult reports whether its observer treats another operand like operand.
func (t *loopTracker) observeResult(operand starlark.Value, hasSameResult func(starlark.Value) bool) {
	if t.lastCall.name == "mkdir" && hasSameResult(starlark.None) && hasSameResult(starlark.String(syscall.EEXIST.Error())) {
		record.IgnoreWinner(t.rank)
	}
	if t.lastCall.name != "list_dir" {
		return
	}
	probe := &listingProbe{count: starlark.Len(operand)}
	hasSameCount := func(count int64) bool {
		probe.count = int(count)
		return hasSameResult(probe) && !probe.hasOtherUse && (probe.names == nil || t.lastCall.filter == "")
	}
	if probe.listing, _ = operand.(*starlark.List); probe.listing == nil {
		probe.usesCount = starlark.AsInt(operand, &probe.count) == nil
		hasSameCount = func(count int64) bool { return hasSameResult(starlark.MakeInt64(count)) }
	}
	if count := int64(probe.count); hasSameCount(count) {
		record.ObserveListing(t.rank, record.ListingObserver{
			Count: count, Filter: t.lastCall.filter, HasSameResult: hasSameCount,
			GetUses: func() (bool, []string) { return probe.usesCount, probe.names },
		})
	}
}

// listingProbe stands for listing, but has the length count. It records how an observer uses it.
type listingProbe struct {
	listing *starlark.List
	count   int
	// names are the operands of `in`.
	names                  []string
	usesCount, hasOtherUse bool
}

func (p *listingProbe) Freeze()               {}
func (p *listingProbe) Truth() starlark.Bool  { return p.Len() > 0 }
func (p *listingProbe) Hash() (uint32, error) { return p.listing.Hash() }
func (p *listingProbe) String() string        { return p.getListing().String() }

// Type is also called by a comparison with a list.
func (p *listingProbe) Type() string               { return p.getListing().Type() + " probe" }
func (p *listingProbe) Iterate() starlark.Iterator { return p.getListing().Iterate() }

func (p *listingProbe) getListing() *starlark.List {
	p.hasOtherUse = true
	return p.listing
}

func (p *listingProbe) Len() int {
	p.usesCount = true
	return p.count
}

func (p *listingProbe) Has(element starlark.Value) (bool, error) {
	if name, isString := element.(starlark.String); isString && !slices.Contains(p.names, string(name)) {
		p.names = append(p.names, string(name))
	}
	return p.listing.Has(element)
}
