# Listing a server again shrank its window (ZW19)

2027-01-10

**Found by.** A tester of the outside world.

**How it showed.** A store was dropped from `external` for 3 s, while another entry stayed. When it was listed again, the right edge of its window went back by 0.8 to 1.4 MB.

**Cause.** The socket kept its old edge, while the server was offered the true window. The programs began anew only after 512 MB.

**Fix.** A segment that leaves for a server that is not listed clears its connection's state, so that it begins anew. The programs can also miss segments altogether, as on a new interface. They notice that when the socket's own numbers lie beyond an edge, and then take the true windows again. Those bytes are still billed.

**Cost.** While the list has an entry, each other TCP segment that leaves costs one look into its socket's storage. Bytes that move while a server is not listed are no longer billed when it is listed again.

**Test.** `TestListingAServerAgainShrinksNoWindow` in `internal/agent/inplace/external`.
