package cli

import (
	"context"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/job/sandbox"
)

// sandboxFlags confine the code that arrives in a trace or a witness: a checker, or a target from the cluster.
// A target that the user names or has installed is trusted.
type sandboxFlags struct {
	readablePaths []string
	isDisabled    bool
}

func (f *sandboxFlags) addFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.readablePaths, "sandbox-read", nil, "`PATH` that a checker may read besides installed software; repeatable")
	// This switch lets a checker run on a machine without user namespaces. It is off because it gives the author
	// of a trace the user's privileges. Turn it on only for traces that you trust; see journal/sandbox.md.
	command.Flags().BoolVar(&f.isDisabled, "disable-sandbox", false, "run checkers and fetched targets with your own privileges")
}

// getLimits returns nil if the sandbox is disabled.
func (f sandboxFlags) getLimits() (_ *sandbox.Limits, err error) {
	if f.isDisabled {
		return nil, nil
	}
	absolutePaths := make([]string, len(f.readablePaths))
	for index, path := range f.readablePaths {
		if absolutePaths[index], err = filepath.Abs(path); err != nil {
			return nil, err
		}
	}
	return new(sandbox.NewLocalLimits(absolutePaths)), nil
}

// newConfinement returns the result of getLimits. requireSupport tests the machine on its first call.
func (f sandboxFlags) newConfinement(scratchDirectory string) (limits *sandbox.Limits, requireSupport func() error, err error) {
	if limits, err = f.getLimits(); limits == nil {
		return nil, func() error { return nil }, err
	}
	return limits, sync.OnceValue(func() error {
		return wrapServiceError(sandbox.CheckSupport(context.Background(), *limits, scratchDirectory))
	}), nil
}
