//go:build amd64 || arm64

package capture

import (
	"cmp"
	"debug/elf"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/frame"
	"github.com/prometheus/procfs"

	"lakemoor.example/crashcut/internal/base/ptrace"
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
