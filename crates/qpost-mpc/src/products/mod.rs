//! Reshares whose values are checked later, so that they need no surplus dealers.
//!
//! A layer verifies only the degree of such a reshare. A Byzantine dealer can therefore add an error to the result, but
//! only one that it knows. Nothing that depends on the result may be opened or stored before [`ProductChecks::verify_all`].

mod equation;
mod factors;
mod location;
#[cfg(test)]
pub(crate) mod tests;
pub(crate) mod weights;

use qpost_field::Prf;

pub(crate) use self::equation::Equation;
use self::equation::{request_lane_masks, test_equation, test_equation_with_requests};
pub(crate) use self::factors::{Factors, LeftFactor, PowerFamily, evaluate_polynomials};
use self::location::{Claim, find_wrong_dealers};
use crate::coin::draw_challenges;
use crate::layer::{Layer, Request, Shared, run_requests, take_array};
use crate::{Channel, Lanes, Layout, MpcError, Session, Step};

/// A product to transpose, and the lanes of the result.
pub(crate) type Product = (Shared<Factors>, usize);

/// The reshares of an attempt whose values are not verified yet.
#[derive(Default)]
pub(crate) struct ProductChecks {
    /// Holds if the results of the products are right.
    equation: Equation,
    /// Holds if the results of the linear reshares are right.
    precondition: Equation,
    /// The masks of the test, from the latest layer with products.
    lane_masks: Option<Shared>,
    /// What each dealer of a layer without slices has dealt, which is tested only if an equation fails.
    claims: Vec<Claim>,
    /// Whether a result awaits the test.
    has_untested_results: bool,
    lanes: usize,
}

/// Returns the equation between `products` and their `results`: Freivalds' test.
pub(crate) fn build_product_equation(products: &[Product], results: &[Shared], stream: &mut Prf) -> Equation {
    let mut equation = Equation::default();
    for ((factors, _), result) in products.iter().zip(results) {
        let columns = draw_challenges(stream, result.get_layout().row_count);
        let weights = factors.get_public(|factors| factors.draw_weights(stream));
        let [planes, rows] = weights.get_product_weights();
        equation.subtract_sum(result, [&planes, &columns, &rows]);
        equation.add_product(factors.as_ref().map(|factors| factors.compress_factors(&weights)), columns);
    }
    equation
}

/// Returns whether `product` is zero after a reshare, to which dealers can add errors that they know. It reveals nothing
/// else, and needs the product quorum of `check_lanes`.
pub(crate) async fn is_product_zero<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    product: Shared,
    check_lanes: usize,
) -> Result<bool, MpcError> {
    let lanes = product.get_layout().lanes;
    let requests = vec![Request::transpose(product, lanes).defer_value_check(), request_lane_masks(check_lanes)];
    let Layer { mut results, coin, .. } = run_requests(session, step, requests).await?;
    let ([values, lane_masks], mut stream) = (take_array(&mut results), coin.create_stream("equation"));
    let Layout { plane_count, row_count, column_count, .. } = values.get_layout();
    let weights = [plane_count, row_count, column_count].map(|count| draw_challenges(&mut stream, count));
    let mut precondition = Equation::default();
    precondition.add_sum(&values, weights.each_ref());
    test_equation(session, &Equation::default(), &precondition, lane_masks, check_lanes).await
}

impl ProductChecks {
    pub fn new(lanes: Lanes) -> Self {
        Self { lanes: lanes.check, ..Self::default() }
    }

    /// Runs one layer, and returns the results of `products` followed by those of `requests`.
    ///
    /// A robust session checks the products at once, and computes them without the wrong dealers. If too few others have
    /// dealt, it repeats the layer, in which the wrong dealers have no part.
    pub async fn run_layer<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        step: Step,
        products: &[Product],
        requests: Vec<Request>,
    ) -> Result<Vec<Shared>, MpcError> {
        let build_equation = |results: &[Shared], stream: &mut Prf| build_product_equation(products, results, stream);
        self.run_layer_with_equation(session, step, products, requests, build_equation).await
    }

    /// Like [`Self::run_layer`], with a cheaper equation that `build_equation` derives from the results and from
    /// challenges. Its value is opened if the linear reshares are right. It must then depend only on errors, or on
    /// secrets that a failure discards. Whether it is zero must depend only on errors.
    pub async fn run_layer_with_equation<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        step: Step,
        products: &[Product],
        mut requests: Vec<Request>,
        build_equation: impl Fn(&[Shared], &mut Prf) -> Equation,
    ) -> Result<Vec<Shared>, MpcError> {
        requests.push(request_lane_masks(self.lanes));
        loop {
            let (Layer { mut results, dealers, dealings, coin }, source_layouts) =
                self.deal_products(session, step, products, requests.clone()).await?;
            self.lane_masks = results.pop();
            self.equation.add_equation(build_equation(&results, &mut coin.create_stream("equation")));
            if !session.config.is_robust || self.test_equations(session, Vec::new()).await?.is_some() {
                return Ok(results);
            }
            self.has_untested_results = false;
            let wrong_dealers = find_wrong_dealers(session, std::mem::take(&mut self.claims), self.lanes).await?;
            if wrong_dealers.is_empty() {
                return Err(MpcError::NonzeroSyndrome);
            }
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

    /// Transposes each of `sources` to its lanes, and returns them followed by the results of `requests`. A layer with products
    /// must follow. Only a robust session uses syndromes for `sources`.
    pub async fn run_linear_layer<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        step: Step,
        sources: Vec<(Shared, usize)>,
        requests: Vec<Request>,
    ) -> Result<Vec<Shared>, MpcError> {
        if session.config.is_robust {
            let checked = sources.into_iter().map(|(source, lanes)| Request::transpose(source, lanes));
            return Ok(run_requests(session, step, checked.chain(requests).collect()).await?.results);
        }
        let products =
            Vec::from_iter(sources.iter().map(|(source, lanes)| (source.clone().map(Factors::from_addend), *lanes)));
        let (Layer { results, coin, .. }, _) = self.deal_products(session, step, &products, requests).await?;
        let mut stream = coin.create_stream("equation");
        for ((source, _), result) in sources.iter().zip(&results) {
            let Layout { plane_count, row_count, column_count, .. } = source.get_layout();
            let [planes, rows, columns] =
                &[plane_count, row_count, column_count].map(|count| draw_challenges(&mut stream, count));
            self.precondition.add_sum(source, [planes, rows, columns]);
            self.precondition.subtract_sum(result, [planes, columns, rows]);
        }
        Ok(results)
    }

    /// Runs the layer, and records the claims of the dealers of `products`. Also returns the layouts of those.
    async fn deal_products<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        step: Step,
        products: &[Product],
        requests: Vec<Request>,
    ) -> Result<(Layer, Vec<Layout>), MpcError> {
        let sources =
            Vec::from_iter(products.iter().map(|(factors, _)| factors.as_ref().map(Factors::compute_product)));
        #[cfg(test)]
        let sources = tests::inject_error(sources, session.config.own_id, step);
        let source_layouts = Vec::from_iter(sources.iter().map(Shared::get_layout));
        let deferred = (sources.into_iter().zip(products))
            .map(|(source, &(_, lanes))| Request::transpose(source, lanes).defer_value_check());
        let requests = deferred.chain(requests).collect();
        let layer = run_requests(session, step, requests).await?;
        self.has_untested_results |= !products.is_empty();
        for (index, (factors, _)) in products.iter().enumerate().take(layer.dealers.len()) {
            let (dealers, layouts) =
                (layer.dealers[index].clone(), [source_layouts[index], layer.results[index].get_layout()]);
            let stream = &mut layer.coin.create_stream(&format!("product {index}"));
            self.claims.push(Claim::new(factors.clone(), dealers, layer.dealings[index].as_ref(), layouts, stream));
        }
        Ok((layer, source_layouts))
    }

    /// Returns the results of `requests` if all results so far are right. It keeps the claims only if they are not.
    async fn test_equations<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        requests: Vec<Request>,
    ) -> Result<Option<Vec<Shared>>, MpcError> {
        let Some(lane_masks) = self.lane_masks.take() else { return Ok((!self.has_untested_results).then(Vec::new)) };
        let [equation, precondition] = [&mut self.equation, &mut self.precondition].map(std::mem::take);
        #[cfg(test)]
        let precondition = if tests::HAS_SECRET_FACTORS.get() { precondition } else { Equation::default() };
        let results =
            test_equation_with_requests(session, [&equation, &precondition], lane_masks, self.lanes, requests).await?;
        if results.is_some() {
            self.claims.clear();
            self.has_untested_results = false;
        }
        Ok(results)
    }

    /// Fails if any result is wrong, and then accuses the dealers that have dealt other values than their shares.
    pub async fn verify_all<C: Channel>(self, session: &mut Session<C>) -> Result<(), MpcError> {
        self.verify_with_requests(session, Vec::new()).await.map(drop)
    }

    /// Like [`Self::verify_all`], whose layer also runs `requests`. They must be empty in a robust session, which has no such layer.
    pub async fn verify_with_requests<C: Channel>(
        mut self,
        session: &mut Session<C>,
        requests: Vec<Request>,
    ) -> Result<Vec<Shared>, MpcError> {
        if let Some(results) = self.test_equations(session, requests).await? {
            return Ok(results);
        }
        if !self.claims.is_empty() {
            find_wrong_dealers(session, self.claims, self.lanes).await?;
        }
        Err(MpcError::NonzeroSyndrome)
    }
}
