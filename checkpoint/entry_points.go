package checkpoint

import (
	"path"

	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/stripefs"
)

// This file is a part of the test harness: it records a Save with the arguments of its caller. Do not change it. The library's code
// begins in library.Save.

// Save is a collective call that stores each rank's data as one step. When it returns nil on any
// rank, the step is durable for all ranks. An error on one rank is returned on all.
// The caller may change data after Save has returned.
func Save(session *stripefs.Session, data []byte, options Options) error {
	if session.GetNextSite() == (instrument.Site{}) {
		session.SetNextSite(instrument.GetCallerSite(1))
	}
	save := func() error { return library{}.Save(session, data, options) }
	if !session.IsInProgram() {
		return save()
	}
	return TraceSave(session, session.CloneData(data), options, nil, save)
}

// TraceSave runs save, whose record gets data and options, whatever the library traces. data must be immutable. observe may be nil.
func TraceSave(session *stripefs.Session, data []byte, options Options, observe stripefs.CallObserver, save func() error) error {
	expected := instrument.Call{Name: "checkpoint", Path: path.Clean(options.Directory), Offset: options.Step, Data: data}
	site, amendOptions := session.GetNextSite(), NewOptionsAmender(session, options)
	session.SetCallAmender(func(call *instrument.Call) {
		if call.Name == expected.Name {
			call.Path, call.Offset, call.Data = expected.Path, expected.Offset, expected.Data
		}
		amendOptions(call)
	})
	defer session.SetCallAmender(nil)
	hasRecord, err := session.RunLibraryCall(expected.Name, observe, save)
	if err != nil || hasRecord {
		session.SetNextSite(instrument.Site{})
		return err
	}
	session.SetNextSite(site)
	return session.TraceCall(expected, skipCall)
}

// NewOptionsAmender returns the argument of SetCallAmender for one Save. It records the caller's options.Keep, whatever the
// library declares.
func NewOptionsAmender(session *stripefs.Session, options Options) func(*instrument.Call) {
	isDeclared := session.GetRank() != 0
	return func(call *instrument.Call) {
		switch {
		case call.Name == OptionsCall:
			call.Offset, isDeclared = int64(options.Keep), true
		case call.Name == "checkpoint" && !isDeclared:
			_ = session.TraceCall(instrument.Call{Name: OptionsCall, Path: call.Path, NewPath: string(options.Layout)}, skipCall)
		}
	}
}
