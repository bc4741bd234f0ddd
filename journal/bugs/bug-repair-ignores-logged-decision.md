# A repair ignores the log's own decision

Seeds 3031385 and 3052443 roll back a site and the coordinator. The restored site alone reported a commit, without a
signature, so the repair charged its budget and no quota. The log still had that attempt as decided, so the repair now
takes the payer from there.
