# YO10: An edit of one issuer voided the provisional tickets of another's JWTs

2027-01-10

**Found by** a tester of the operator's tools.

**How it showed.** Pods registered with Kubernetes JWTs while the administrators' rule of an unrelated issuer was edited five times. 5 to 7 tickets were never registered, and left no record.

**Cause.** [OC11's fix](a-removed-issuers-quota-lived-on.md) ended the quota of every JWT that a changed rule might have admitted, and an administrator's rule might admit any tenant. It supposed that a quota does not name its issuer, but by then each named its rule's stand-in.

**Fix.** The leader lists in the command the stand-ins whose quotas end: those of a rule that goes, whose issuer loses a key, or that gets another tenant's rule ahead of it. A further key, or an edit of the rules for administrators, ends none. Entries without the list replay as before.

**Test.** `TestAJWTsQuotaEndsOnlyIfTheChangeMayShutItOut`. Four of its cases fail without the fix. `TestAJWTsQuotaEndsWithItsIssuerOrRule` now covers the old entries.

**Cost.** A new field in the log. Withdrawing any key still ends the quotas of that issuer's JWTs, since a quota does not say which key signed.
