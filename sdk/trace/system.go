package trace

// System is what the target that recorded a trace declares about its storage system.
type System struct {
	// DiskFormat names the format of the servers' disks. Only a build with the same name may evaluate the trace.
	DiskFormat string
	// CallTypes describes the values of Call.Name. If it is empty, they have the meaning of the workload calls.
	CallTypes []CallType
	// Guarantees is not stored.
	Guarantees Guarantees
	// ProgramPath is set if the recorded program has its own check, and so is the trace's target. It is where that program was.
	ProgramPath string
	// Invocation is that of such a program during its recording. It is not stored.
	Invocation *Invocation
}

// Invocation is how a program was started. Arguments omits its name.
type Invocation struct {
	Arguments []string
}

// CallType is one call of a storage system's client.
type CallType struct {
	Name string
	// SyncName is the call that makes this one durable, or empty. Reports suggest it as the fix.
	SyncName string
}

// GetSyncName returns the declared SyncName of a call, or "".
func (s System) GetSyncName(callName string) string {
	for _, callType := range s.CallTypes {
		if callType.Name == callName {
			return callType.SyncName
		}
	}
	return ""
}
