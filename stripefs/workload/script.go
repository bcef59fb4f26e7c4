// Package workload runs the setup and run functions of Starlark workloads on stripefs.
// docs/workloads.md describes the language.
package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/trace"
)

// Script is a workload whose top level has run.
type Script struct {
	*script.Script
	RankCount int
	// IdleDuration is that of the global idle_seconds, or 0.
	IdleDuration time.Duration
}

// ReadScript reads and loads a script, with the files that it loads from its directory.
func ReadScript(ctx context.Context, scriptPath string) (*Script, error) {
	return newScript(script.Read(ctx, scriptPath))
}

// LoadScript loads the script that a trace was recorded from.
func LoadScript(ctx context.Context, source trace.Workload) (*Script, error) {
	return newScript(script.Load(ctx, source))
}

func newScript(loaded *script.Script, err error) (*Script, error) {
	if err != nil {
		return nil, err
	}
	rankCount, err := getRankCount(loaded)
	if err != nil {
		return nil, err
	}
	idleDuration, err := getIdleDuration(loaded)
	if err != nil {
		return nil, err
	}
	restartParameters := []string{"io"}
	if isRestartPerRank(loaded) {
		restartParameters = append(restartParameters, "rank")
	}
	if err := errors.Join(
		loaded.ValidateSignature("setup", "io"), loaded.ValidateSignature("run", "io", "rank"),
		loaded.ValidateSignature(RestartName, restartParameters...), validateRestartParameters(loaded, rankCount),
	); err != nil {
		return nil, err
	}
	return &Script{loaded, rankCount, idleDuration}, nil
}

func getIdleDuration(loaded *script.Script) (time.Duration, error) {
	const maximumSeconds = 1_000_000_000
	var seconds int
	if value, isSet := loaded.Globals["idle_seconds"]; isSet {
		if err := starlark.AsInt(value, &seconds); err != nil || seconds < 1 || seconds > maximumSeconds {
			const format = "%s: idle_seconds is %s, expected an integer from 1 to %d"
			return 0, fmt.Errorf(format, loaded.Source.Main, value, maximumSeconds)
		}
	}
	return time.Duration(seconds) * time.Second, nil
}

func getRankCount(loaded *script.Script) (int, error) {
	rankCount := 1
	if value, isSet := loaded.Globals["ranks"]; isSet {
		if err := starlark.AsInt(value, &rankCount); err != nil || rankCount < 1 || rankCount > record.MaximumRankCount {
			return 0, fmt.Errorf("%s: ranks is %s, expected an integer from 1 to %d", loaded.Source.Main, value, record.MaximumRankCount)
		}
	}
	return rankCount, nil
}
