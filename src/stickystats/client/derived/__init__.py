"""Post-processing of one released statistic. It needs no network and costs no budget."""
