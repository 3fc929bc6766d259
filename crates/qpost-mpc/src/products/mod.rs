//! Products whose values are checked later, so that their reshare needs no surplus dealers.
//!
//! A layer verifies only the degree of such a reshare. A Byzantine dealer can therefore add an error to the result, but
//! only one that it knows. Nothing that depends on the result may be opened or stored before [`ProductChecks::verify_all`].

mod check;
mod factors;
#[cfg(test)]
mod tests;

use self::check::{Claim, find_wrong_dealers};
pub(crate) use self::factors::{Factors, LeftFactor};
use crate::layer::{Layer, Request, Shared, run_requests};
use crate::{Channel, Lanes, MpcError, Session, Step};

/// A product to transpose, and the lanes of the result.
pub(crate) type Product = (Shared<Factors>, usize);

/// The products of an attempt whose values are not verified yet.
pub(crate) struct ProductChecks {
    claims: Vec<Claim>,
    lanes: usize,
    /// What this server adds to one share of each product before it deals.
    #[cfg(test)]
    injected_error: qpost_field::Fp,
}

impl ProductChecks {
    pub fn new(lanes: Lanes) -> Self {
        Self {
            claims: Vec::new(),
            lanes: lanes.check,
            #[cfg(test)]
            injected_error: Default::default(),
        }
    }

    /// Runs one layer, and returns the results of `products` followed by those of `requests`.
    ///
    /// A robust session checks the products at once, and computes them without the wrong dealers. If too few others have
    /// dealt, it repeats the layer, in which the wrong dealers have no part.
    pub async fn run_layer<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        step: Step,
        products: Vec<Product>,
        requests: Vec<Request>,
    ) -> Result<Vec<Shared>, MpcError> {
        let sources =
            Vec::from_iter(products.iter().map(|(factors, _)| factors.as_ref().map(Factors::compute_product)));
        #[cfg(test)]
        let sources = tests::inject_error(sources, self.injected_error);
        let source_layouts = Vec::from_iter(sources.iter().map(Shared::get_layout));
        let deferred = (sources.into_iter().zip(&products))
            .map(|(source, &(_, lanes))| Request::transpose(source, lanes).defer_value_check());
        let mut requests = Vec::from_iter(deferred.chain(requests));
        loop {
            let current = if session.config.is_robust { requests.clone() } else { std::mem::take(&mut requests) };
            let Layer { mut results, dealers, dealings, coin } = run_requests(session, step, current).await?;
            for (index, (factors, _)) in products.iter().enumerate() {
                let (stream, layout) =
                    (&mut coin.create_stream(&format!("product {index}")), results[index].get_layout());
                self.claims.push(Claim::new(
                    factors.as_ref(),
                    dealers[index].clone(),
                    dealings[index].as_ref(),
                    layout,
                    stream,
                ));
            }
            if !session.config.is_robust {
                return Ok(results);
            }
            let wrong_dealers = find_wrong_dealers(session, std::mem::take(&mut self.claims), self.lanes).await?;
            let dealers = Vec::from_iter(dealers.iter().map(|dealers| dealers.difference(&wrong_dealers)));
            if dealers.iter().zip(&source_layouts).all(|(dealers, source)| dealers.len() > source.degree) {
                for (index, (dealings, &source)) in dealings.into_iter().zip(&source_layouts).enumerate() {
                    let (dealers, layout) = (dealers[index].clone(), results[index].get_layout());
                    results[index] = dealings.map(|dealings| dealings.combine_dealers(dealers, source, layout));
                }
                return Ok(results);
            }
        }
    }

    /// Fails, and accuses the dealers, if any dealer of a product has dealt another value than its share.
    pub async fn verify_all<C: Channel>(self, session: &mut Session<C>) -> Result<(), MpcError> {
        let wrong_dealers = find_wrong_dealers(session, self.claims, self.lanes).await?;
        if wrong_dealers.is_empty() { Ok(()) } else { Err(MpcError::NonzeroSyndrome) }
    }
}
