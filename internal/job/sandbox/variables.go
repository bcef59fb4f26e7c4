package sandbox

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
)

// programVariablePrefix precedes a variable that is meant for the confined program. The init process starts before the
// confinement, so it must not get a variable such as LD_PRELOAD from a submitter.
const programVariablePrefix = "CRASHCUT_PROGRAM_"

// ownVariablePattern matches the variables that describe the sandbox, or the session and the private directories that it replaces.
var ownVariablePattern = regexp.MustCompile(`^(` + strings.Join(searchPathVariables, "|") +
	`|HOME|TMPDIR|TMP|TEMP|PWD|OLDPWD|SHLVL|_|GOMAXPROCS|GOMEMLIMIT|PYTHONDONTWRITEBYTECODE|LSAN_OPTIONS|(CRASHCUT|XDG|SSH)_[^=]*)=`)

// IsOwnVariable reports whether a checker has the sandbox's value of the variable name, or none, whatever the user has set.
func IsOwnVariable(name string) bool { return ownVariablePattern.MatchString(name + "=") }

// ListUserVariables returns the sorted variables of this process that a checker on this machine gets, as NAME=VALUE.
func ListUserVariables() []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(os.Environ())), ownVariablePattern.MatchString)
}

// ListCheckerVariables returns the variables of the user whose checker l starts.
func (l Launcher) ListCheckerVariables() []string {
	if l.CheckerVariables == nil && (l.Limits == nil || l.Limits.IsLocal) {
		return ListUserVariables()
	}
	return l.CheckerVariables
}

// AddVariables gives the program of command further variables, which replace those with the same names.
func AddVariables(command *exec.Cmd, variables []string) {
	command.Env = command.Environ()
	for _, variable := range variables {
		if command.Args[0] == initProgramName {
			variable = programVariablePrefix + variable
		}
		command.Env = append(command.Env, variable)
	}
}

// listProgramVariables returns the environment that an init process gives to its program.
func listProgramVariables() []string {
	var own, added []string
	for _, variable := range os.Environ() {
		if unwrapped, isWrapped := strings.CutPrefix(variable, programVariablePrefix); isWrapped {
			added = append(added, unwrapped)
		} else {
			own = append(own, variable)
		}
	}
	return (&exec.Cmd{Env: slices.Concat(own, added)}).Environ() // It keeps the last value of each name.
}
