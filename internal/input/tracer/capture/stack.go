//go:build amd64 || arm64

package capture

import (
	"cmp"
	"debug/elf"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/frame"
	"github.com/prometheus/procfs"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/trace"
)

// module holds the unwind tables of an ELF file. They are empty if the file cannot be read, which ends a stack there.
type module struct {
	segments []*elf.Prog
	entries  frame.FrameDescriptionEntries
	// functions are sorted by their addresses.
	functions []elf.Symbol
}

func readModule(filePath string) *module {
	file, err := elf.Open(filePath)
	if err != nil {
		return &module{}
	}
	defer file.Close()
	m := &module{segments: file.Progs}
	for _, name := range []string{".eh_frame", ".debug_frame"} {
		if section := file.Section(name); section != nil {
			data, _ := section.Data()
			entries, _ := frame.Parse(data, file.ByteOrder, 0, 8, section.Addr)
			m.entries = m.entries.Append(entries)
		}
	}
	symbols, _ := file.Symbols()
	dynamicSymbols, _ := file.DynamicSymbols()
	m.functions = slices.DeleteFunc(append(dynamicSymbols, symbols...), func(symbol elf.Symbol) bool {
		return elf.ST_TYPE(symbol.Info) != elf.STT_FUNC || symbol.Size == 0
	})
	slices.SortStableFunc(m.functions, func(a, b elf.Symbol) int { return cmp.Compare(a.Value, b.Value) })
	return m
}

// getAddress returns the address in the module of a file offset, or 0.
func (m *module) getAddress(offset uint64) uint64 {
	for _, segment := range m.segments {
		if segment.Type == elf.PT_LOAD && offset-segment.Off < segment.Filesz {
			return offset - segment.Off + segment.Vaddr
		}
	}
	return 0
}

// findSymbol returns the name of the function at address, or "".
func (m *module) findSymbol(address uint64) string {
	index, _ := slices.BinarySearchFunc(m.functions, address, func(symbol elf.Symbol, address uint64) int {
		return cmp.Compare(symbol.Value+symbol.Size-1, address)
	})
	if index == len(m.functions) || m.functions[index].Value > address {
		return ""
	}
	return m.functions[index].Name
}

// readPythonStack returns the frames at c.task.pythonStack. sitecustomize.py defines their layout.
func (c *call) readPythonStack() (frames []trace.Site) {
	const frameCount, frameSize, wordSize = 32, 256, 8
	if c.task.pythonStack == 0 {
		return nil
	}
	data := c.readMemory(c.task.pythonStack, frameCount*frameSize+wordSize)
	if len(data) < frameCount*frameSize+wordSize {
		return nil
	}
	depth := binary.NativeEndian.Uint64(data[frameCount*frameSize:])
	for index := range min(depth, frameCount) {
		entry := data[(depth-1-index)%frameCount*frameSize:][:frameSize]
		if fields := strings.Split(strings.ToValidUTF8(string(entry[wordSize:]), "?"), "\x00"); len(fields) > 1 {
			frames = append(frames, trace.Site{File: fields[0], Function: fields[1], Line: int(binary.NativeEndian.Uint64(entry))})
		}
	}
	return frames
}

// unwindStack returns the frames of the caller, as far as the call frame information of their modules leads.
func (c *call) unwindStack() (stack []Frame) {
	const maxDepth = 256
	registers, returnAddress := ptrace.GetFrameRegisters(&c.registers), c.registers.PC()
	for mappings := c.listMappings(); len(stack) < maxDepth; {
		pointer := uintptr(returnAddress - 1) // A return address follows its call.
		index := slices.IndexFunc(mappings, func(m *procfs.ProcMap) bool {
			return m.StartAddr <= pointer && pointer < m.EndAddr
		})
		if index < 0 {
			break
		}
		filePath := mappings[index].Pathname
		if c.modules[filePath] == nil {
			c.modules[filePath] = readModule(filePath)
		}
		m := c.modules[filePath]
		address := m.getAddress(uint64(pointer-mappings[index].StartAddr) + uint64(mappings[index].Offset))
		stack = append(stack, Frame{filePath, m.findSymbol(address), address})
		entry, err := m.entries.FDEForPC(address)
		if err != nil {
			break
		}
		rules, err := entry.EstablishFrame(address)
		// Only the innermost function can keep its return address in a register.
		if err != nil || rules.CFA.Rule != frame.RuleCFA ||
			len(stack) > 1 && rules.Regs[ptrace.ReturnAddressNumber].Rule != frame.RuleOffset {
			break
		}
		frameAddress := registers[rules.CFA.Reg] + uint64(rules.CFA.Offset)
		for number := range registers {
			if rule := rules.Regs[number]; rule.Rule == frame.RuleOffset {
				registers[number] = c.readWord(frameAddress + uint64(rule.Offset))
			}
		}
		registers[ptrace.StackPointerNumber], returnAddress = frameAddress, registers[ptrace.ReturnAddressNumber]
	}
	return stack
}
