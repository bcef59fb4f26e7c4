package pattern

import "testing"

func TestFillAgreesWithTheDefinitionAtEveryLength(t *testing.T) {
	for _, counter := range []uint64{0, 12345, 1<<64 - 9} {
		for length := range 300 {
			data := make([]byte, length+2)
			Fill(data[1:length+1], counter)
			for index := range length {
				if expected := computeByte(counter+uint64(index/WordSize), index%WordSize); data[index+1] != expected {
					t.Fatalf("byte %d of %d at counter %d is %d, expected %d", index, length, counter, data[index+1], expected)
				}
			}
			if data[0] != 0 || data[length+1] != 0 {
				t.Fatalf("Fill wrote outside its %d bytes", length)
			}
		}
	}
}
