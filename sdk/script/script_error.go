package script

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	"go.starlark.net/starlark"
)

// A reader that stops with an error on damaged data has found a failure: a missing key, an invalid number, or None where
// json.decode usually returns a dict. An error that no content of the files avoids is a mistake in the script instead.
// The interpreter's errors have no codes, so these patterns follow its messages, and a test pins each.

// fixedType matches the types that json.decode never returns, and that thus do not stand in for damaged data.
const fixedType = `(?:bytes|tuple|set|range|module|function|builtin_function_or_method|\w+\.elems)`

var (
	sourcePattern    = regexp.MustCompile(`^.*?:\d+: `)
	attributePattern = regexp.MustCompile(`^(\S+) has no \.(\w+) (?:field or method|attribute)`)
	scriptErrors     = []string{
		fixedType + ` has no \.\w+ `,
		`unknown binary op: (?:bytes \S+ string|string \S+ bytes|bytes % \S+)$`,
		`(?:bytes \S+ string|string \S+ bytes) not implemented$`,
		`'in <string>' requires string as left operand, not bytes$`,
		`'in bytes' requires bytes or int as left operand, not string$`,
		`[\w.]+: (?:for parameter \S+: )?got ` + fixedType + `(?: for \w+)?, `,
		`[\w.]+: (?:got \d+ arguments, want |missing argument for |unexpected keyword argument|got multiple values for )`,
		`int: cannot convert ` + fixedType + ` to int$`,
		`join: in list, want string, got bytes$`,
		`function \w+ (?:accepts |missing \d+ argument|got an unexpected keyword|got multiple values|is not top-level)`,
		`invalid call of non-function \((?:string|int|bytes|list|dict|tuple|module)\)$`,
		`unknown conversion %`,
	}
	// Compiling it at the start would take a tenth of the life of a short server process.
	getScriptErrorPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(?:` + strings.Join(scriptErrors, "|") + `)`) })
)

// IsScriptError reports whether message, an error of the interpreter after its FILE:LINE, is a mistake in the script.
func IsScriptError(message string) bool {
	message = sourcePattern.ReplaceAllString(message, "")
	if strings.HasPrefix(message, "fail: ") {
		return false
	}
	if match := attributePattern.FindStringSubmatch(message); match != nil {
		owners := []starlark.HasAttrs{starlark.String(""), starlark.Bytes(""), new(starlark.List), new(starlark.Dict), new(starlark.Set)}
		if !slices.ContainsFunc(owners, func(owner starlark.HasAttrs) bool { return slices.Contains(owner.AttrNames(), match[2]) }) {
			return true
		}
	}
	return getScriptErrorPattern().MatchString(message)
}
