package recorder

import (
	"bytes"
	"debug/buildinfo"
	"debug/elf"
	"debug/gosym"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
)

// The Go linker concatenates string constants, so a search of an executable's bytes also finds "SYNC" within "O_SYNC". A reference
// has the constant's address and length, which identify it exactly.

// goExecutable is an ELF file of the Go linker.
type goExecutable struct {
	machine                                   elf.Machine
	modulePaths                               []string
	text, constants, variables, functionTable loadedSection
}

type loadedSection struct {
	address uint64
	data    []byte
}

// getRange returns nil unless the section has length bytes at address.
func (s loadedSection) getRange(address, length uint64) []byte {
	if offset, size := address-s.address, uint64(len(s.data)); offset <= size && length <= size-offset {
		return s.data[offset : offset+length]
	}
	return nil
}

func parseGoExecutable(content []byte) (*goExecutable, error) {
	file, fileErr := elf.NewFile(bytes.NewReader(content))
	info, infoErr := buildinfo.Read(bytes.NewReader(content))
	if err := errors.Join(fileErr, infoErr); err != nil {
		return nil, err
	}
	loadSection := func(name string) loadedSection {
		section := file.Section(name)
		if section == nil {
			return loadedSection{}
		}
		return loadedSection{section.Addr, loadedSection{data: content}.getRange(section.Offset, section.FileSize)}
	}
	e := &goExecutable{
		machine: file.Machine, modulePaths: []string{info.Main.Path},
		text: loadSection(".text"), constants: loadSection(".rodata"), variables: loadSection(".data"), functionTable: loadSection(".gopclntab"),
	}
	for _, module := range info.Deps {
		e.modulePaths = append(e.modulePaths, module.Path)
	}
	symbols, _ := file.Symbols() // A stripped file has none.
	for _, symbol := range symbols {
		if offset := symbol.Value - e.text.address; symbol.Name == "runtime.text" { // An external linker puts C code first.
			e.text = loadedSection{symbol.Value, e.text.getRange(symbol.Value, uint64(len(e.text.data))-offset)}
		}
	}
	return e, nil
}

// listOwnConstants returns the string constants in the code of package main and of the modules that the recorder does not link, and
// those of the package-level variables that the recorder lacks.
func listOwnConstants(programContent, recorderContent []byte) (map[string]bool, error) {
	program, programErr := parseGoExecutable(programContent)
	recorder, recorderErr := parseGoExecutable(recorderContent)
	if err := errors.Join(programErr, recorderErr); err != nil {
		return nil, err
	}
	table, err := gosym.NewTable(nil, gosym.NewLineTable(program.functionTable.data, program.text.address))
	if err != nil {
		return nil, err
	}
	constants, prefixes := program.listVariableConstants(), []string{"main."}
	for constant := range recorder.listVariableConstants() {
		delete(constants, constant)
	}
	for _, modulePath := range program.modulePaths {
		if modulePath != "" && !slices.Contains(recorder.modulePaths, modulePath) {
			prefixes = append(prefixes, modulePath)
		}
	}
	for _, function := range table.Funcs {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(function.Name, prefix) }) {
			code := program.text.getRange(function.Entry, function.End-function.Entry)
			visitStringReferences(program.machine, code, function.Entry, program.newCollector(constants))
		}
	}
	return constants, nil
}

// maximumConstantLength exceeds the length of a line with variables for os.ExpandEnv, and of a short file of such lines.
const maximumConstantLength = 4096

func (e *goExecutable) newCollector(constants map[string]bool) func(address, length uint64) {
	return func(address, length uint64) {
		if length <= maximumConstantLength {
			constants[string(e.constants.getRange(address, length))] = true
		}
	}
}

func (e *goExecutable) listVariableConstants() map[string]bool {
	constants := map[string]bool{}
	collect := e.newCollector(constants)
	for words := e.variables.data; len(words) >= 16; words = words[8:] {
		collect(binary.LittleEndian.Uint64(words), binary.LittleEndian.Uint64(words[8:]))
	}
	return constants
}

// lengthDistance is the number of bytes of code around the load of a string's address that can hold the load of its length.
const lengthDistance = 24

// visitStringReferences calls visit with each address that code loads, and each small integer that it loads nearby. code begins
// at start.
func visitStringReferences(machine elf.Machine, code []byte, start uint64, visit func(address, length uint64)) {
	decodeAddress, decodeInteger, step := decodeAMD64Address, decodeAMD64Integer, 1
	if machine == elf.EM_AARCH64 {
		decodeAddress, decodeInteger, step = decodeARM64Address, decodeARM64Integer, 4
	}
	for offset := 0; offset+8 <= len(code); offset += step {
		address := decodeAddress(code[offset:], start+uint64(offset))
		for other := max(0, offset-lengthDistance); address != 0 && other <= offset+lengthDistance && other+12 <= len(code); other += step {
			if length := decodeInteger(code[other:]); length != 0 {
				visit(address, length)
			}
		}
	}
}

// decodeAMD64Address returns the operand of a LEAQ relative to the program counter, or 0.
func decodeAMD64Address(code []byte, address uint64) uint64 {
	if code[0]&0xfb != 0x48 || code[1] != 0x8d || code[2]&0xc7 != 0x05 {
		return 0
	}
	return address + 7 + uint64(int32(binary.LittleEndian.Uint32(code[3:])))
}

// decodeAMD64Integer returns the immediate of a MOVL to a register or of a MOVQ to memory, or 0.
func decodeAMD64Integer(code []byte) uint64 {
	if code[0]&0xf8 == 0xb8 {
		return uint64(binary.LittleEndian.Uint32(code[1:]))
	}
	if code[0]&0xfe != 0x48 || code[1] != 0xc7 {
		return 0
	}
	offset := 3 + [4]int{0, 1, 4, 0}[code[2]>>6] // The displacement follows the ModRM byte.
	if code[2]&7 == 4 {
		offset++ // The SIB byte.
	}
	return uint64(binary.LittleEndian.Uint32(code[offset:]))
}

// decodeARM64Address returns the result of an ADRP and an ADD, or 0.
func decodeARM64Address(code []byte, address uint64) uint64 {
	adrp, add := binary.LittleEndian.Uint32(code), binary.LittleEndian.Uint32(code[4:])
	if adrp&0x9f000000 != 0x90000000 || add&0xffc00000 != 0x91000000 {
		return 0
	}
	pageCount := int64(int32((adrp>>5&0x7ffff<<2|adrp>>29&3)<<11) >> 11)
	return address&^0xfff + uint64(pageCount<<12) + uint64(add>>10&0xfff)
}

// decodeARM64Integer returns the immediate of a MOVZ, or of an ORR with the zero register, or 0.
func decodeARM64Integer(code []byte) uint64 {
	switch instruction := binary.LittleEndian.Uint32(code); {
	case instruction&0xffe00000 == 0xd2800000:
		return uint64(instruction >> 5 & 0xffff)
	case instruction&0xffc003e0 == 0xb24003e0:
		return (1<<(instruction>>10&63+1) - 1) << (-(instruction >> 16) & 63)
	}
	return 0
}
