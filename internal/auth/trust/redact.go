package trust

import "regexp"

// secrets matches tokens, tickets and JWTs.
var secrets = regexp.MustCompile(`sf_[A-Z2-7]{16,}|` + ticketPrefix + `[\w-]{40,}|eyJ[\w-]+\.[\w-]+\.[\w-]+`)

// Redact hides the secrets in a message. Errors quote what was typed or read, and that may be a secret in the wrong place.
func Redact(message string) string { return secrets.ReplaceAllLiteralString(message, "[a secret]") }
