package checkpoint

import (
	"path"

	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/stripefs"
)

// The names of the traced calls by which the library states its promises. They make no I/O. Path is
// the checkpoint directory.
const (
	// OptionsCall has the layout in NewPath, and Options.Keep in Offset.
	OptionsCall = "checkpoint_options"
	// PendingCall, DurableCall and RetainedCall have the step in Offset.
	PendingCall  = "checkpoint_pending"
	DurableCall  = "checkpoint_durable"
	RetainedCall = "checkpoint_retained"
)

// DeclarePending states, on any rank inside Save, that the return of Save does not make step durable.
// Until DeclareDurable, a restart may restore the step before it instead.
func DeclarePending(session *stripefs.Session, directory string, step int64) {
	_ = session.TraceCall(instrument.Call{Name: PendingCall, Path: path.Clean(directory), Offset: step}, skipCall)
}

// DeclareDurable states, on any rank, that a pending step has become durable for all ranks.
func DeclareDurable(session *stripefs.Session, directory string, step int64) {
	_ = session.TraceCall(instrument.Call{Name: DurableCall, Path: path.Clean(directory), Offset: step}, skipCall)
}

// DeclareRetained states, on any rank inside Save, that the library's retention rule keeps an earlier step beyond Options.Keep.
// That step must then stay listed and readable until a Save omits the declaration, and be removed afterwards.
func DeclareRetained(session *stripefs.Session, directory string, step int64) {
	_ = session.TraceCall(instrument.Call{Name: RetainedCall, Path: path.Clean(directory), Offset: step}, skipCall)
}

// declareOptions states the retention that the caller of Save has asked for.
func declareOptions(session *stripefs.Session, options Options) {
	if session.GetRank() == 0 {
		details := instrument.Call{Name: OptionsCall, Path: options.Directory, NewPath: string(options.Layout), Offset: int64(options.Keep)}
		_ = session.TraceCall(details, skipCall)
	}
}

func skipCall(*instrument.Call) error { return nil }
