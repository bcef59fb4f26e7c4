package checker

import (
	"bytes"
	"slices"
	"strings"
)

// SelectNamedVariables returns those of variables, as NAME=VALUE, whose names are words of program or among addedNames.
func SelectNamedVariables(program []byte, variables, addedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(variables), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return !slices.Contains(addedNames, name) && !containsWord(program, name)
	})
}

func containsWord(text []byte, word string) bool {
	isWordByte := func(index int) bool {
		return 0 <= index && index < len(text) && strings.IndexByte(wordBytes, text[index]) >= 0
	}
	for start := 0; word != ""; start++ {
		offset := bytes.Index(text[start:], []byte(word))
		if offset < 0 {
			break
		}
		start += offset
		if !isWordByte(start-1) && !isWordByte(start+len(word)) {
			return true
		}
	}
	return false
}

const wordBytes = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_"
