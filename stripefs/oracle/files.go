package oracle

import (
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// OpenFileSystem returns the recovery and the start of the servers, and the client that then reads the files of t.
func OpenFileSystem(t trace.Indexed) (task.Program, fsview.FileSystem, error) {
	selected, err := parseContract("")
	if err != nil {
		return task.Program{}, nil, err
	}
	h, err := buildHistory(t, selected)
	if err != nil {
		return task.Program{}, nil, err
	}
	program := task.Program{Recovery: stripefs.GetRecoveryProgram().Recovery, Oracle: []task.Phase{h.buildStartPhase()}}
	return program, fileSystem{h}, nil
}
