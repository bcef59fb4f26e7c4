package trace

import "regexp"

// TemporaryCallName begins the Site.File of a traced call that creates a file with a random name.
const TemporaryCallName = "mkstemp"

// randomNamePart matches up to 8 characters at the end of the last word of a name that has at least 6.
var randomNamePart = regexp.MustCompile(`(\w{6,8})(?:[^\w/]+\w{0,5})*$`)

// SplitRandomName returns the part of filePath that mkstemp or its like would have chosen, or "", with the text around it.
func SplitRandomName(filePath string) (prefix, random, suffix string) {
	span := randomNamePart.FindStringSubmatchIndex(filePath)
	if span == nil {
		return filePath, "", ""
	}
	return filePath[:span[2]], filePath[span[2]:span[3]], filePath[span[3]:]
}
