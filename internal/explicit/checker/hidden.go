package checker

import (
	"fmt"
	"regexp"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
)

// confinedLauncher is a launcher whose commands cannot see all files of the machine.
type confinedLauncher interface {
	// HidesPath reports whether absolutePath exists on the machine, but not for the commands.
	HidesPath(absolutePath string) bool
}

var absolutePathPattern = regexp.MustCompile(`(?:^|[\s'"‘(=])(/[^\s'"’:,;()]+)`)

// rejectHiddenPath returns an error if the message of a failed checker names a file that only the sandbox hides.
// Such a failure is no verdict on the image.
func rejectHiddenPath(launcher protocol.Launcher, message string) error {
	confined, isConfined := launcher.(confinedLauncher)
	if !isConfined {
		return nil
	}
	for _, match := range absolutePathPattern.FindAllStringSubmatch(message, -1) {
		if confined.HidesPath(match[1]) {
			return fmt.Errorf("%w: it uses %s, which is outside its sandbox; --sandbox-read PATH lets it read a path: %s",
				job.ErrMissingProgram, match[1], message)
		}
	}
	return nil
}
