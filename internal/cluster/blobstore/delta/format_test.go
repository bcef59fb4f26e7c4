package delta

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"os"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

var updatesFixture = flag.Bool("update", false, "write the stored patch again, which only a new format version may do")

// generateExecutable returns an ELF file whose random instructions refer to data that has moved by dataShift.
func generateExecutable(dataShift uint32) []byte {
	const headerBytes, textOffset, textBytes = 64, 256, 16 << 10
	header := elf.Header64{Machine: uint16(elf.EM_X86_64), Version: 1, Shoff: headerBytes, Shentsize: headerBytes, Shnum: 2, Shstrndx: 1}
	copy(header.Ident[:], elf.ELFMAG+"\x02\x01\x01")
	content, _ := binary.Append(nil, binary.LittleEndian, header)
	content, _ = binary.Append(content, binary.LittleEndian, []elf.Section64{
		{Type: uint32(elf.SHT_PROGBITS), Off: textOffset, Size: textBytes},
		{Name: 5, Type: uint32(elf.SHT_STRTAB), Off: 3 * headerBytes, Size: 6},
	})
	content = append(append(content, ".text"...), make([]byte, headerBytes-len(".text"))...)
	for random := rand.NewPCG(1, 2); len(content) < textOffset+textBytes; {
		content = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(content, random.Uint64()), random.Uint64())
		content = append(content, []byte{callOpcode, 0x0d}[random.Uint64()%2])
		content = binary.LittleEndian.AppendUint32(content, uint32(2*textBytes-len(content))+uint32(random.Uint64()%textBytes)+dataShift)
	}
	return content
}

// A stored patch depends on the exact sites and regions that NewBase finds.
func TestStoredPatchStaysReadable(t *testing.T) {
	const path = "testdata/version2.patch"
	base, expected := NewBase(generateExecutable(0)), generateExecutable(96)
	if *updatesFixture {
		if err := os.WriteFile(path, base.AppendPatch(nil, expected), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	var actual bytes.Buffer
	err := base.ApplyPatch(&actual, testutil.RequireValue(os.ReadFile(path))(t))
	if err != nil || !bytes.Equal(actual.Bytes(), expected) || len(base.sites) < 700 {
		t.Errorf("the patch gives other content, with %d sites: %v", len(base.sites), err)
	}
}
