package oracle

import "strconv"

// encodeKey returns a task or query key that starts with kind and ends with arbitrary text.
func encodeKey(kind byte, text string, numbers ...int64) string {
	key := append(make([]byte, 0, 64), kind)
	for _, number := range numbers {
		key = append(strconv.AppendInt(key, number, 10), ',')
	}
	return string(append(append(key, '/'), text...))
}

// decodedKey holds the arguments of encodeKey.
type decodedKey struct {
	kind    byte
	numbers [3]int64
	text    string
}

// decodeKey is the inverse of encodeKey.
func decodeKey(key string) decodedKey {
	decoded := decodedKey{kind: key[0]}
	position := 1
	for index := 0; key[position] != '/'; index, position = index+1, position+1 {
		var magnitude int64
		sign := int64(1)
		if key[position] == '-' {
			sign, position = -1, position+1
		}
		for ; key[position] != ','; position++ {
			magnitude = 10*magnitude + int64(key[position]-'0')
		}
		decoded.numbers[index] = sign * magnitude
	}
	decoded.text = key[position+1:]
	return decoded
}
