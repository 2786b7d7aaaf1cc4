package trust

import "github.com/shufflefair/shufflefair/internal/coflow"

// SignUnchecked signs what SignProvisional would refuse to.
func SignUnchecked(key QuotaKey, t coflow.Ticket) string {
	return claims{t, keyExpiry(key.Endorsed)}.signWith(key.Private, key.Endorsed)
}
