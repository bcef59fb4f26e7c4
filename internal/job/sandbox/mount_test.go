package sandbox

import (
	"slices"
	"testing"
)

func TestMountPointLeavesTheSandboxIntact(t *testing.T) {
	launcher := Launcher{Limits: &Limits{}, ScratchDirectory: "/scratch/root/unit"}
	for path, isValid := range map[string]bool{
		"/opt/absent/env": true, "/tmp/env": true, "/usr/share": true,
		"": false, "/": false, "env": false, "/opt/../dev": false, "/usr": false, "/usr/absent": false, "/dev/env": false, "/proc/1": false,
		"/tmp": false, "/etc": false, "/scratch": false, "/scratch/root/other": false,
	} {
		if err := launcher.ValidateMountPoint(path); (err == nil) != isValid {
			t.Errorf("%q has the error %v", path, err)
		}
	}
}

func TestInitProcessLacksTheVariablesOfItsProgram(t *testing.T) {
	const variable = "LD_PRELOAD=/absent.so"
	command := NewCommand(t.Context(), Limits{}, t.TempDir(), nil, "/bin/true")
	if AddVariables(command, []string{variable}); slices.Contains(command.Env, variable) {
		t.Errorf("the init process has the variables %q", command.Env)
	}
}
