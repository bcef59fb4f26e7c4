package recorder

import (
	"runtime"
	"slices"
	"testing"
)

func TestOperandBytesAreNoReference(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the instructions are those of amd64")
	}
	function := machineFunction{entry: 0x1000, code: []byte{
		0x90,                                     // NOP
		0x83, 0x3d, 0xe8, 0x88, 0xce, 0x00, 0x00, // CMPL 0xce88e8(IP), $0 contains the opcode of CALL.
		0xc4, 0xe2, 0xe9, 0xf7, 0xe8, // So does SHLXQ DX, AX, BP.
		0xe8, 0x00, 0x01, 0x00, 0x00, // CALL 0x1112
		0x48, 0x8d, 0x05, 0x00, 0xff, 0xff, 0xff, // LEAQ 0xf19, AX
	}}
	var targets []uintptr
	for address, target := range function.iterateReferences() {
		if function.hasReferenceAt(address) {
			targets = append(targets, target)
		}
	}
	if expected := []uintptr{0x1112, 0xf19}; !slices.Equal(targets, expected) {
		t.Errorf("the references are to %#x, expected %#x", targets, expected)
	}
}
