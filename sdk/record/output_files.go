package record

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// startTime precedes the times of the files that main writes, which lag by up to one timer tick.
var startTime = time.Now().Add(-20 * time.Millisecond)

// redirectOutputFiles returns arguments with os.DevNull for each PATH or NAME=PATH that names an open output file, such as a log.
// main runs again with the result in each target process.
func redirectOutputFiles(arguments []string, outputFiles map[string]os.FileInfo) (redirected, redirectedPaths []string) {
	redirected, redirectedPaths = slices.Clone(arguments), make([]string, len(arguments))
	for index, argument := range arguments {
		for _, start := range []int{strings.Index(argument, "=") + 1, 0} {
			info, err := os.Stat(argument[start:])
			for path, output := range outputFiles {
				if err == nil && os.SameFile(info, output) {
					redirected[index], redirectedPaths[index] = argument[:start]+os.DevNull, path
				}
			}
		}
	}
	return redirected, redirectedPaths
}

// listOutputFiles returns the open regular files by their paths, if they are write-only, or writable and empty, modified after
// startTime, or unread and open for appending.
func listOutputFiles() map[string]os.FileInfo {
	files := map[string]os.FileInfo{}
	const directory = "/proc/self/fd/"
	entries, _ := os.ReadDir(directory) // verifyEnvironment reports an output file that is missed.
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name()) // Each name is a number.
		flags, flagsErr := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
		info, err := os.Stat(directory + entry.Name())
		if flagsErr != nil || err != nil || !info.Mode().IsRegular() {
			continue
		}
		offset, _ := unix.Seek(descriptor, 0, unix.SEEK_CUR) // The file is regular.
		isOutput := info.Size() == 0 || info.ModTime().After(startTime) || flags&unix.O_APPEND != 0 && offset == 0
		path, err := os.Readlink(directory + entry.Name())
		if mode := flags & unix.O_ACCMODE; err == nil && (mode == unix.O_WRONLY || mode == unix.O_RDWR && isOutput) {
			files[path] = info
		}
	}
	return files
}
