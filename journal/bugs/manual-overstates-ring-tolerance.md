# The manual contradicted itself on power cuts, tolerated failures and revocations

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** none; only the manual changed

It said that starting the machines is enough after a power cut, that five members tolerate any two failures, and that every running node drops a revoked one. The guarantees, and the
product, have conditions for each: [one member more than a bare majority](bare-majority-waits-after-power-cut.md), [half of the witnesses](member-and-witnesses-block-majority.md), and a node
that reaches the ring. Each page now states them.
