package version

import (
	"cmp"
	"fmt"
	"strconv"
)

// Engine is the version of the exploration and the persistence models that a target links. Raise it with
// each change that can alter a verdict. It does not come from version control, so that a target's hash
// changes only with its code. test/release fails if the units or the suites change without it.
const Engine = "10"

// CompareEngines orders two engine versions. One that is not a number precedes all others.
func CompareEngines(a, b string) int {
	first, _ := strconv.Atoi(a)
	second, _ := strconv.Atoi(b)
	return cmp.Compare(first, second)
}

// IsOlderEngine reports whether engine precedes Engine.
func IsOlderEngine(engine string) bool { return CompareEngines(engine, Engine) < 0 }

// RequireEngine returns an error if engine, which a target has declared, differs from Engine.
func RequireEngine(engine string) error {
	if CompareEngines(engine, Engine) > 0 {
		return fmt.Errorf("the target links engine version %.20s, whose work crashcut with version %s would omit; "+
			"use the crashcut of the target's release", engine, Engine)
	}
	if !IsOlderEngine(engine) {
		return nil
	}
	return fmt.Errorf("the target links engine version %.20s, which passes states that version %s fails; "+
		"rebuild it from this release, and apply that build to stored traces with --target FILE", engine, Engine)
}
