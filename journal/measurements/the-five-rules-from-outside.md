# Endings and counts, checked from outside

2027-01-09

A second reader, who wrote none of the code under test, recorded what clients sent and got back while nodes failed under load. The verdicts follow the last run.
