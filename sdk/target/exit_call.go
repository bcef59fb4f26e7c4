package target

import (
	"encoding/binary"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// convertExitToPanic replaces syscall.Exit, in which os.Exit and the Fatal of every logger end, by handleExit. Go has no hook
// for an exit, so the function's first instruction becomes a jump. Without that, on another architecture or if the kernel
// refuses writable code, an exit ends the process, and the job has no verdict.
func convertExitToPanic() {
	if runtime.GOARCH != "amd64" {
		return
	}
	const jumpOpcode, jumpLength = 0xe9, 5
	entry, replacement := reflect.ValueOf(syscall.Exit).UnsafePointer(), reflect.ValueOf(handleExit).Pointer()
	offset := int(uintptr(entry)) % os.Getpagesize()
	code := unsafe.Slice((*byte)(unsafe.Add(entry, -offset)), offset+jumpLength)
	if unix.Mprotect(code, unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC) != nil {
		return
	}
	code[offset] = jumpOpcode
	binary.LittleEndian.PutUint32(code[offset+1:], uint32(replacement-uintptr(entry)-jumpLength))
	_ = unix.Mprotect(code, unix.PROT_READ|unix.PROT_EXEC) // The jump also works in a writable page.
}

// handleExit panics if a server, a rank or a task exits with an error status. Any other exit ends the process.
func handleExit(status int) {
	if status != 0 && isCalledBySDK(listCallerFunctions()) {
		panic(fmt.Sprintf("the process exits with status %d", status))
	}
	_, _, _ = unix.RawSyscall(unix.SYS_EXIT_GROUP, uintptr(status), 0, 0)
}

// exitFrameLimit bounds the frames in which handleExit looks for the SDK.
const exitFrameLimit = 4096

// listCallerFunctions returns the names of the functions above its caller, from the innermost.
func listCallerFunctions() (names []string) {
	callers := make([]uintptr, exitFrameLimit)
	frames := runtime.CallersFrames(callers[:runtime.Callers(3, callers)])
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		frame, hasMore = frames.Next()
		names = append(names, frame.Function)
	}
	return names
}

// isCalledBySDK reports whether a stack, from its innermost function, shows an exit of the build's code that the SDK has called.
// The SDK's own exits, those of main and those of the build's own goroutines have no caller that recovers from a panic.
func isCalledBySDK(functions []string) bool {
	root := strings.TrimSuffix(reflect.TypeFor[Definition]().PkgPath(), "sdk/target")
	isInSDK := func(name string) bool {
		return strings.HasPrefix(name, root+"sdk/") || strings.HasPrefix(name, root+"internal/")
	}
	callerIndex := slices.IndexFunc(functions, func(name string) bool {
		return !strings.HasPrefix(name, "os.") && !strings.HasPrefix(name, "log.")
	})
	return slices.IndexFunc(functions, isInSDK) > callerIndex
}
