package policy

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestDivideGivesOneLevelWithinTheBounds(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var accounts []*Account
		var least, most float64
		for range 1 + dice.IntN(8) {
			a := &Account{Weight: math.Pow(10, 9*dice.Float64()-3), least: float64(dice.IntN(2) * dice.IntN(50))}
			a.most = a.least + float64(dice.IntN(100))
			accounts, least, most = append(accounts, a), least+a.least, most+a.most
		}
		whole := least + (most-least)*dice.Float64()
		divide(whole, accounts)
		for _, a := range accounts {
			whole -= a.due
			for _, b := range accounts {
				if a.due < a.least || a.due > a.most || a.due > a.least && b.due < b.most && a.due/a.Weight > 1.000001*b.due/b.Weight {
					t.Fatalf("%+v is out of bounds, or has more for its weight than %+v", a, b)
				}
			}
		}
		if math.Abs(whole) > 1e-6 {
			t.Fatalf("%g is left over", whole)
		}
	}
}
