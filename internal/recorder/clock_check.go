package recorder

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/arch/x86/x86asm"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

// A recording has virtual time, so work that a server delays by the real clock would never be recorded. A target is a
// program without its source, so the check reads the machine code of this process: it covers code that never runs.

// realClockFunctions are the clocks and timers of package time.
var realClockFunctions = []any{
	time.Now, time.Since, time.Until, time.Sleep, time.After, time.AfterFunc, time.Tick, time.NewTimer, time.NewTicker,
}

// machineFunction is one function of this process.
type machineFunction struct {
	entry uintptr
	code  []byte
}

// functionAlignment divides the address of each function on amd64 and arm64.
const functionAlignment = 16

// findFunction returns the function that starts at entry. The text segment has no gaps.
func findFunction(entry uintptr) machineFunction {
	isBeyondEnd := func(blockCount int) bool {
		other := runtime.FuncForPC(entry + uintptr(blockCount*functionAlignment))
		return other == nil || other.Entry() != entry
	}
	limit := 8
	for !isBeyondEnd(limit) {
		limit *= 2
	}
	base := reflect.ValueOf(callOrdered).UnsafePointer()
	start := (*byte)(unsafe.Add(base, int(entry-uintptr(base))))
	return machineFunction{entry, unsafe.Slice(start, functionAlignment*sort.Search(limit, isBeyondEnd))}
}

// getFunctionName returns the name of the function that starts at address, or "".
func getFunctionName(address uintptr) string {
	if function := runtime.FuncForPC(address); function != nil && function.Entry() == address {
		frames := listInlinedFrames(address)
		return frames[len(frames)-1].Function
	}
	return ""
}

// getPackagePath returns the import path in a function's name. The linker escapes the dots of its last element.
func getPackagePath(name string) string {
	name, _, _ = strings.Cut(name, "[")
	start := strings.LastIndexByte(name, '/') + 1
	return strings.ReplaceAll(name[:start+max(0, strings.IndexByte(name[start:], '.'))], "%2e", ".")
}

// listInlinedFrames returns the frames of the instruction at address, from the innermost to that of its function.
func listInlinedFrames(address uintptr) (frames []runtime.Frame) {
	// CallersFrames takes return addresses, and expands inlined calls only for an address that is not the last.
	iterator := runtime.CallersFrames([]uintptr{address + 1, 0})
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		frame, hasMore = iterator.Next()
		frames = append(frames, frame)
	}
	return frames
}

// iterateReferences yields each instruction that calls, jumps to or computes an address, with that address.
// It does not decode amd64's instruction lengths, and so also yields bytes of operands, which hasReferenceAt rejects.
func (f machineFunction) iterateReferences() iter.Seq2[uintptr, uintptr] {
	if runtime.GOARCH == "arm64" {
		return f.iterateARM64References
	}
	return func(yield func(address, target uintptr) bool) {
		for offset := 2; offset+4 <= len(f.code); offset++ {
			isCallOrJump := f.code[offset-1] == 0xe8 || f.code[offset-1] == 0xe9
			isRelativeLEA := f.code[offset-2] == 0x8d && f.code[offset-1]&0xc7 == 0x05
			address, displacement := f.entry+uintptr(offset), int32(binary.LittleEndian.Uint32(f.code[offset:]))
			if (isCallOrJump || isRelativeLEA) && !yield(address, address+4+uintptr(displacement)) {
				return
			}
		}
	}
}

// hasReferenceAt reports whether a result of iterateReferences is real. Decoding a whole server would take 20 ms.
func (f machineFunction) hasReferenceAt(address uintptr) bool {
	for start, offset := 0, int(address-f.entry); runtime.GOARCH == "amd64"; {
		instruction, _ := x86asm.Decode(f.code[start:], 64) // Only assembly functions can contain data.
		if end := start + max(1, instruction.Len); end <= offset {
			start = end
			continue
		}
		return start+instruction.PCRelOff == offset && slices.Contains([]x86asm.Op{x86asm.CALL, x86asm.JMP, x86asm.LEA}, instruction.Op)
	}
	return true
}

// iterateARM64References yields only calls and jumps, which are B and BL.
func (f machineFunction) iterateARM64References(yield func(address, target uintptr) bool) {
	for offset := 0; offset+4 <= len(f.code); offset += 4 {
		address, word := f.entry+uintptr(offset), binary.LittleEndian.Uint32(f.code[offset:])
		if word>>26&0x1f == 0x05 && !yield(address, address+uintptr(int32(word<<6)>>4)) {
			return
		}
	}
}

// withClockCheck extends start by rejectRealClock for its handler.
func withClockCheck(start hostedStartFunction) hostedStartFunction {
	return func(local disk.Disk, host wire.Host) (wire.Handler, error) {
		handler, err := start(local, host)
		if err == nil {
			err = rejectRealClock(handler)
		}
		return handler, err
	}
}

// passedClockCheck has visited only functions that pass, so the handlers of one package share a search.
var passedClockCheck struct {
	sync.Mutex
	check *clockCheck
}

// rejectRealClock returns an error if the package of handler, or a package of the main module that it calls
// directly or indirectly, refers to one of realClockFunctions. The SDK's packages do not count.
func rejectRealClock(handler wire.Handler) error {
	passed := &passedClockCheck
	passed.Lock()
	defer passed.Unlock()
	if passed.check == nil {
		passed.check = newClockCheck()
	}
	err := passed.check.checkFunctions(reflect.ValueOf(handler).Pointer())
	if err != nil {
		passed.check = nil
	}
	return err
}

// clockCheck is a search over the functions of a server.
type clockCheck struct {
	// clockNames is keyed by the address of the func value of each of realClockFunctions.
	clockNames map[uintptr]string
	names      map[uintptr]string
	modulePath string
	isVisited  map[uintptr]bool
	queue      []machineFunction
}

func newClockCheck() *clockCheck {
	c := &clockCheck{clockNames: map[uintptr]string{}, names: map[uintptr]string{}, modulePath: "main", isVisited: map[uintptr]bool{}}
	for _, function := range realClockFunctions {
		variable := reflect.New(reflect.TypeOf(function))
		variable.Elem().Set(reflect.ValueOf(function))
		c.clockNames[*(*uintptr)(variable.UnsafePointer())] = getFunctionName(variable.Elem().Pointer())
	}
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Path != "" {
		c.modulePath = info.Main.Path
	}
	return c
}

// sdkRoot is the prefix of the import paths of this module.
var sdkRoot = strings.TrimSuffix(reflect.TypeFor[clockCheck]().PkgPath(), "internal/recorder")

func (c *clockCheck) isServerPackage(path string) bool {
	rest, isInModule := strings.CutPrefix(path, sdkRoot)
	isInSDK := isInModule && (strings.HasPrefix(rest, "sdk/") || strings.HasPrefix(rest, "internal/"))
	return !isInSDK && (path == "main" || strings.HasPrefix(path+"/", c.modulePath+"/"))
}

// getName is getFunctionName with a cache.
func (c *clockCheck) getName(address uintptr) string {
	name, isCached := c.names[address]
	if !isCached {
		name = getFunctionName(address)
		c.names[address] = name
	}
	return name
}

// visitFunction queues the function at entry, if it is new and belongs to a server's package.
func (c *clockCheck) visitFunction(entry uintptr) {
	if !c.isVisited[entry] && c.isServerPackage(getPackagePath(c.getName(entry))) {
		c.queue = append(c.queue, findFunction(entry))
	}
	c.isVisited[entry] = true
}

func (c *clockCheck) checkFunctions(root uintptr) error {
	for c.visitFunction(root); len(c.queue) > 0; c.queue = c.queue[1:] {
		function := c.queue[0]
		// The linker keeps the functions of a package adjacent, except for generic ones, which calls reach.
		path := getPackagePath(c.getName(function.entry))
		for _, address := range []uintptr{function.entry - 1, function.entry + uintptr(len(function.code))} {
			if adjacent := runtime.FuncForPC(address); adjacent != nil && !c.isVisited[adjacent.Entry()] {
				if entry := adjacent.Entry(); getPackagePath(c.getName(entry)) == path {
					c.visitFunction(entry)
				}
			}
		}
		for address, target := range function.iterateReferences() {
			if target%functionAlignment != 0 && c.clockNames[target] == "" || c.isVisited[target] {
				continue
			}
			name := cmp.Or(c.clockNames[target], c.getName(target))
			switch targetPath := getPackagePath(name); {
			case targetPath == "time":
				if err := c.checkReference(address, name); err != nil && function.hasReferenceAt(address) {
					return err
				}
			case targetPath == path || !c.isServerPackage(targetPath) || function.hasReferenceAt(address):
				c.visitFunction(target)
			}
		}
	}
	return nil
}

// checkReference checks the instruction at address, which refers to the function name of package time.
func (c *clockCheck) checkReference(address uintptr, name string) error {
	for _, frame := range listInlinedFrames(address) {
		switch {
		case getPackagePath(frame.Function) == "time":
			name = frame.Function
		case slices.Contains(slices.Collect(maps.Values(c.clockNames)), name):
			return fmt.Errorf("%s:%d: a package of the server uses %s, but a recording has virtual time: "+
				"use Now and StartTimer of the server's wire.Host", frame.File, frame.Line, name)
		}
	}
	return nil
}
