// Package version identifies the build of a program.
package version

import "runtime/debug"

// GetVersion returns the module version that the go command has stamped, or "(devel)".
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
