"""A model of the promises. It shares no budget, quota or policy logic with the product.

The observers translate messages and committed log entries into calls of these checks:

    atomicity             P1, P6: every site's values or none
    documents             P2, P3: one document per release id, with the one possible draw
    charges               P4: a decision is final, and the ledgers follow from the decisions
    votes                 P5, P8: a yes vote respects drift, retirements and the policy
    outcomes              P6, P7: why a request can end without a document
    cancellations         P4, P7: who can end a request, and who can pay for it
    answers, refusals     what an analyst receives matches the request, or has a cause
    coordinator_rollback  what a coordinator must recover, with `lost_time`

`limits` has the exemptions from those checks, except for what a rollback can lose, which is in
`coordinator_rollback`, `lost_time` and `site`. `docs/guarantees.md` states each.
"""
