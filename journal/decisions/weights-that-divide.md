# Weights that divide, minimums, caps and urgency

2027-01-10. Status: current.

## The problem

Weights acted only in the slice. Two endless shuffles at 1:9 got 59:36 in the simulator, and a production job beside three analysts took 89 s, where per-flow fairness gave 43 s. Least attained service makes a long job wait for every shorter one, whoever owns it.
